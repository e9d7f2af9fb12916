#include "sql/parse/normalizer.h"

#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cstdint>
#include <limits>
#include <optional>

#include "base/check.h"
#include "sql/parse/lexer.h"

namespace interlock::sql {
namespace {

using namespace std::string_view_literals;

constexpr std::size_t max_literal_count = 65535;

constexpr std::array data_commands = {"select"sv, "update"sv, "insert"sv, "delete"sv, "call"sv};
constexpr std::array control_commands = {"begin"sv, "commit"sv, "end"sv, "start"sv, "rollback"sv};
// Words whose parenthesized arguments are type modifiers.
constexpr std::array modified_types = {"varchar"sv, "char"sv,    "character"sv, "varying"sv,
                                       "numeric"sv, "decimal"sv, "timestamp"sv, "timestamptz"sv};

template <std::size_t Size>
bool is_any_keyword(const Token& token, const std::array<std::string_view, Size>& keywords) {
  return std::ranges::any_of(keywords, [&](auto keyword) { return token.is_keyword(keyword); });
}

// Returns nullopt for the two integers whose type depends on a preceding minus sign.
std::optional<LiteralKind> classify_number(std::string_view text) {
  constexpr std::uint64_t int4_limit = std::uint64_t{1} << 31;
  constexpr std::uint64_t int8_limit = std::uint64_t{1} << 63;
  std::uint64_t value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  if (error != std::errc{} || end != text.end()) return LiteralKind::numeric;
  if (value == int4_limit || value == int8_limit) return std::nullopt;
  if (value < int4_limit) return LiteralKind::int4;
  return value < int8_limit ? LiteralKind::int8 : LiteralKind::numeric;
}

std::string unquote_string(std::string_view literal) {
  std::string content;
  content.reserve(literal.size() - 2);
  for (std::size_t index = 1; index + 1 < literal.size(); ++index) {
    content += literal[index];
    if (literal[index] == '\'') ++index;
  }
  return content;
}

class StatementNormalizer {
 public:
  StatementNormalizer(const Token& command, std::span<const std::uint32_t> kept_indexes,
                      NormalizedStatement& statement)
      : statement_(statement),
        kept_indexes_(kept_indexes),
        first_(command),
        previous_(command),
        copied_(command.text.begin()) {}

  // Returns false if the statement cannot be normalized.
  bool add_token(const Token& token) {
    if (token.kind == TokenKind::parameter || token.kind == TokenKind::special_string) return false;
    if (are_adjacent_operands(previous_, token)) return false;
    if (!track_untyped_operand(token)) return false;
    if (token.kind == TokenKind::word) {
      // ORDER BY 1 and DISTINCT ON (1) are positions, and GROUP BY compares its expressions with
      // the select list.
      if (token.is_keyword("group")) return false;
      // So does ON CONFLICT with an index.
      if (token.is_keyword("conflict") || token.is_keyword("do"))
        is_in_conflict_target_ = previous_.is_keyword("on");
      if (token.is_keyword("on") && previous_.is_keyword("distinct")) return false;
      if (token.is_keyword("by")) is_in_order_by_ = true;
      if (token.is_keyword("limit") && depth_ == 0 && !previous_.is_symbol('.')) {
        is_in_order_by_ = false;
      }
    } else if (token.is_symbol('(')) {
      ++depth_;
      has_sort_call_ |= is_in_order_by_ && previous_.kind == TokenKind::word;
      is_in_type_modifier_ = is_any_keyword(previous_, modified_types);
    } else if (token.is_symbol(')')) {
      --depth_;
      is_in_type_modifier_ = false;
    } else if (is_in_order_by_) {
      if (token.kind == TokenKind::string) sort_literals_.insert(unquote_string(token.text));
      if (token.kind == TokenKind::number) sort_literals_.emplace(token.text);
    } else if (!is_in_conflict_target_ && !is_in_type_modifier_ &&
               !previous_.is_keyword("interval")) {
      replace_literal(token);
    }
    previous_ = token;
    return statement_.literals.size() <= max_literal_count;
  }

  // True if a call in ORDER BY may equal one whose literals are replaced. Then the two would not
  // match, and a volatile function would run twice.
  bool may_separate_sort_key() const {
    return has_sort_call_ && std::ranges::any_of(statement_.literals, [&](const Literal& literal) {
             return sort_literals_.contains(literal.text);
           });
  }

  void finish() {
    statement_.original_text = {first_.text.begin(), previous_.text.end()};
    statement_.text.append(copied_, previous_.text.end());
    if (statement_.literals.empty()) return;
    statement_.text += " --";
    for (const Literal& literal : statement_.literals) {
      statement_.text += static_cast<char>(literal.kind);
    }
  }

 private:
  // Detects B'01', U&'a', 1e and the like, whose parts are not separate tokens.
  static bool are_adjacent_operands(const Token& left, const Token& right) {
    if (left.text.end() != right.text.begin() || right.kind == TokenKind::symbol) return false;
    return left.kind != TokenKind::symbol || left.is_symbol('&') || left.is_symbol('$');
  }

  // Returns false at a BETWEEN or IN whose left operand may be a string, or a row that has one.
  // Each comparison gives such a literal a type of its own, whereas a parameter has only one type.
  bool track_untyped_operand(const Token& token) {
    if (token.is_keyword("not")) return true;
    if (is_after_untyped_operand_ && (token.is_keyword("between") || token.is_keyword("in"))) {
      return false;
    }
    if (token.kind == TokenKind::string) last_string_depth_ = depth_;
    is_after_untyped_operand_ =
        token.kind == TokenKind::string || (token.is_symbol(')') && last_string_depth_ >= depth_);
    if (token.is_symbol(')')) last_string_depth_ = std::min(last_string_depth_, depth_ - 1);
    return true;
  }

  void replace_literal(const Token& token) {
    const bool is_string = token.kind == TokenKind::string;
    if (!is_string && token.kind != TokenKind::number) return;
    const std::optional<LiteralKind> kind =
        is_string ? LiteralKind::string : classify_number(token.text);
    if (!kind || std::ranges::binary_search(kept_indexes_, literal_count_++)) return;
    statement_.literals.push_back(
        {*kind, is_string ? unquote_string(token.text) : std::string(token.text)});
    statement_.text.append(copied_, token.text.begin());
    statement_.text += '$';
    const fmt::format_int number(statement_.literals.size());
    statement_.text.append(number.data(), number.size());
    copied_ = token.text.end();
  }

  NormalizedStatement& statement_;
  std::span<const std::uint32_t> kept_indexes_;
  std::uint32_t literal_count_ = 0;  // With those that are kept.
  Token first_;
  Token previous_;
  const char* copied_;  // The end of the text that statement_.text covers.
  int depth_ = 0;
  int last_string_depth_ = -1;  // Of the innermost open parenthesis that contains a string.
  bool is_after_untyped_operand_ = false;
  bool is_in_order_by_ = false;
  bool has_sort_call_ = false;
  absl::flat_hash_set<std::string> sort_literals_;
  bool is_in_conflict_target_ = false;
  bool is_in_type_modifier_ = false;
};

// `lexer` is after the keyword EXPLAIN. Returns the first word of the explained statement.
Token read_explained_command(Lexer lexer) {
  Token token = lexer.read_token();
  while (token.is_keyword("analyze") || token.is_symbol('(') || token.is_symbol(')'))
    token = lexer.read_token();
  return token;
}

// Reads the statement that begins with `command`, which `lexer` has just returned.
bool normalize_statement(const Token& command, Lexer& lexer,
                         std::span<const std::uint32_t> kept_indexes,
                         NormalizedStatement& statement) {
  const bool is_supported =
      command.is_keyword("explain")
          ? is_any_keyword(read_explained_command(lexer), data_commands)
          : is_any_keyword(command, data_commands) || is_any_keyword(command, control_commands);
  if (!is_supported) return false;
  StatementNormalizer normalizer(command, kept_indexes, statement);
  for (Token token = lexer.read_token(); token.kind != TokenKind::end && !token.is_symbol(';');
       token = lexer.read_token()) {
    if (!normalizer.add_token(token)) return false;
  }
  if (normalizer.may_separate_sort_key()) return false;
  normalizer.finish();
  return true;
}

}  // namespace

bool normalize_query(std::string_view query, std::vector<NormalizedStatement>& statements) {
  statements.clear();
  Lexer lexer(query);
  for (Token token = lexer.read_token(); token.kind != TokenKind::end; token = lexer.read_token()) {
    if (token.is_symbol(';')) continue;
    if (!normalize_statement(token, lexer, {}, statements.emplace_back())) return false;
  }
  return !statements.empty();
}

NormalizedStatement restore_literals(const NormalizedStatement& statement,
                                     std::span<const std::uint32_t> kept_indexes) {
  Lexer lexer(statement.original_text);
  NormalizedStatement result;
  const bool is_normalized = normalize_statement(lexer.read_token(), lexer, kept_indexes, result);
  CHECK(is_normalized);
  return result;
}

}  // namespace interlock::sql
