#include "sql/parse/complexity.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "base/error.h"
#include "sql/parse/lexer.h"
#include "sql/parse/parser.h"

namespace interlock::sql {
namespace {

// The tokens between a pair of brackets, or between CASE and END.
struct Group {
  bool is_case = false;
  bool is_in_between = false;    // The next AND belongs to BETWEEN.
  std::size_t chain_length = 0;  // Joins and set operations, which nest across list separators.
  std::size_t item_token_count = 0;
  std::size_t item_child_depth = 0;
  std::size_t max_item_depth = 0;

  std::size_t get_item_depth() const {
    return std::max(max_item_depth, item_token_count + item_child_depth);
  }
  std::size_t get_depth() const { return 1 + chain_length + get_item_depth(); }
  void end_item() {
    max_item_depth = get_item_depth();
    item_token_count = item_child_depth = 0;
  }
};

// Computes an upper bound on the depth of the parse tree.
class DepthChecker {
 public:
  void add_token(const Token& token, bool is_field_name) {
    Group& group = groups_.back();
    if (token.is_symbol('(') || token.is_symbol('[')) {
      ++group.item_token_count;
      groups_.emplace_back();
    } else if (token.is_symbol(')') || token.is_symbol(']')) {
      while (groups_.back().is_case) close_group();
      if (groups_.size() > 1) close_group();
    } else if (token.is_symbol(',')) {
      group.end_item();
    } else if (token.is_symbol(';') && groups_.size() == 1) {
      group = {};
    } else if (token.kind == TokenKind::word && !is_field_name) {
      add_word(token);
    } else if (token.kind == TokenKind::symbol) {
      ++group.item_token_count;
    }
    check_depth();
  }

 private:
  void add_word(const Token& word) {
    Group& group = groups_.back();
    if (word.is_keyword("case")) {
      groups_.push_back({.is_case = true});
    } else if (word.is_keyword("end") && group.is_case) {
      close_group();
    } else if (word.is_keyword("and")) {
      if (!std::exchange(group.is_in_between, false)) group.end_item();
    } else if (word.is_keyword("or") || word.is_keyword("when")) {
      group.end_item();
    } else if (word.is_keyword("join") || word.is_keyword("union") || word.is_keyword("except") ||
               word.is_keyword("intersect")) {
      group.end_item();
      ++group.chain_length;
    } else {
      group.is_in_between |= word.is_keyword("between");
      routine_body_count_ += word.is_keyword("atomic") ? 1 : 0;
      ++group.item_token_count;
    }
  }

  void close_group() {
    const std::size_t depth = groups_.back().get_depth();
    groups_.pop_back();
    groups_.back().item_child_depth = std::max(groups_.back().item_child_depth, depth);
  }

  void check_depth() const {
    if (routine_body_count_ + groups_.size() + groups_.back().get_depth() <= max_nesting_depth) {
      return;
    }
    throw_error(error_code::statement_too_complex,
                "statement exceeds max_nesting_depth={} (nested or chained operators)",
                max_nesting_depth);
  }

  std::vector<Group> groups_{1};
  std::size_t routine_body_count_ = 0;  // Bodies nest across semicolons.
};

}  // namespace

void check_complexity(std::string_view query) {
  if (query.size() > max_query_bytes) {
    throw_error(error_code::program_limit_exceeded, "query of {} bytes exceeds max_query_bytes={}",
                query.size(), max_query_bytes);
  }
  Lexer lexer(query);
  DepthChecker checker;
  bool is_field_name = false;
  for (std::size_t token_count = 0; token_count <= max_token_count; ++token_count) {
    const Token token = lexer.read_token();
    if (token.kind == TokenKind::end) return;
    checker.add_token(token, is_field_name);
    is_field_name = token.is_symbol('.');
  }
  throw_error(error_code::program_limit_exceeded, "query exceeds max_token_count={}",
              max_token_count);
}

}  // namespace interlock::sql
