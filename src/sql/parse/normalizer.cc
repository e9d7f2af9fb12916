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

constexpr std::array data_commands = {"select"sv, "update"sv, "insert"sv,
                                      "delete"sv, "call"sv,   "with"sv};
constexpr std::array control_commands = {"begin"sv, "commit"sv, "end"sv, "start"sv, "rollback"sv};
// Words whose parenthesized arguments are type modifiers.
constexpr std::array modified_types = {"varchar"sv,   "char"sv,       "character"sv, "varying"sv,
                                       "bit"sv,       "varbit"sv,     "numeric"sv,   "decimal"sv,
                                       "timestamp"sv, "timestamptz"sv};
// The last words of the types that commonly precede a string, which then is no expression.
constexpr std::array literal_prefixes = {"interval"sv,  "date"sv,        "time"sv,
                                         "timestamp"sv, "timestamptz"sv, "zone"sv};
// With ORDER BY and GROUP BY, these clauses have the expressions that may be compared.
constexpr std::array output_clauses = {"select"sv, "having"sv, "window"sv};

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

// Returns the value of '...', or of E'...' whose only escapes are those that drivers write: \\ and
// \'. Returns nullopt for any other `literal`.
std::optional<std::string> unquote_string(std::string_view literal) {
  const bool has_escapes = literal.starts_with("E'") || literal.starts_with("e'");
  if (!has_escapes && !literal.starts_with('\'')) return std::nullopt;
  literal.remove_prefix(has_escapes ? 2 : 1);
  std::string content;
  while (true) {
    const std::size_t end = has_escapes ? literal.find_first_of("'\\") : literal.find('\'');
    if (end == std::string_view::npos) return std::nullopt;
    content.append(literal.substr(0, end));
    literal.remove_prefix(end);
    if (literal == "'") return content;
    if (!literal.starts_with("''") && !literal.starts_with("\\'") && !literal.starts_with("\\\\"))
      return std::nullopt;
    content += literal[1];
    literal.remove_prefix(2);
  }
}

class StatementNormalizer {
 public:
  StatementNormalizer(const Token& command, std::span<const std::uint32_t> kept_indexes,
                      NormalizedStatement& statement)
      : statement_(statement),
        kept_indexes_(kept_indexes),
        first_(command),
        previous_(command),
        copied_(command.text.begin()) {
    track_clause(command);
  }

  // Returns false if the statement cannot be normalized.
  bool add_token(Token token) {
    if (token.kind == TokenKind::parameter) return false;
    if (token.kind == TokenKind::special_string) {
      // Without a prefix, it is unterminated or continues an escape string.
      if (token.text.starts_with('\'') || !unquote_string(token.text)) return false;
      token.kind = TokenKind::string;
    }
    if (are_adjacent_operands(previous_, token)) return false;
    if (!track_untyped_operand(token)) return false;
    if (token.kind == TokenKind::word) {
      // Any word can be the name of a column.
      if (!previous_.is_symbol('.') && !previous_.is_keyword("as")) track_clause(token);
    } else if (token.is_symbol('(')) {
      ++depth_;
      may_compare_sort_keys_ |= kept_depth_ && previous_.kind == TokenKind::word;
      is_in_type_modifier_ = is_any_keyword(previous_, modified_types);
    } else if (token.is_symbol(')')) {
      if (kept_depth_ == depth_--) kept_depth_.reset();
      is_in_type_modifier_ = false;
    } else if (token.kind == TokenKind::string || token.kind == TokenKind::number) {
      if (kept_depth_) {
        sort_literals_.insert(get_literal_text(token));
      } else if (!is_in_conflict_target_ && !is_in_type_modifier_ &&
                 !is_any_keyword(previous_, literal_prefixes)) {
        replace_literal(token);
      }
    }
    previous_ = token;
    return statement_.literals.size() <= max_literal_count;
  }

  // True if a key of GROUP BY, DISTINCT ON or ORDER BY may equal an output whose literals are
  // replaced. Then the two would not match, and a volatile function would run twice.
  bool may_separate_key_from_output() const {
    const auto is_sort_literal = [this](const Literal& literal) {
      return sort_literals_.contains(literal.text);
    };
    return has_groups_ ||
           (may_compare_sort_keys_ && std::ranges::any_of(statement_.literals, is_sort_literal));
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

  static std::string get_literal_text(const Token& token) {
    return token.kind == TokenKind::string ? unquote_string(token.text).value_or("")
                                           : std::string(token.text);
  }

  // ORDER BY 1 and DISTINCT ON (1) are positions, and their expressions are compared with the
  // select list. So are those of ON CONFLICT with an index.
  void track_clause(const Token& word) {
    const bool follows_distinct = previous_.is_keyword("distinct");
    has_groups_ |= word.is_keyword("group") || (word.is_keyword("on") && follows_distinct);
    may_compare_sort_keys_ |= word.is_keyword("distinct");
    if (word.is_keyword("conflict") || word.is_keyword("do"))
      is_in_conflict_target_ = previous_.is_keyword("on");
    if (!kept_depth_) {
      if (word.is_keyword("by") ||
          (statement_.keeps_output_literals && is_any_keyword(word, output_clauses))) {
        kept_depth_ = depth_;
      }
    } else if (kept_depth_ == depth_ &&
               ((word.is_keyword("from") && !follows_distinct) || word.is_keyword("where") ||
                (depth_ == 0 && (word.is_keyword("limit") || word.is_keyword("offset"))))) {
      kept_depth_.reset();
    }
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
    const std::optional<LiteralKind> kind =
        token.kind == TokenKind::string ? LiteralKind::string : classify_number(token.text);
    if (!kind || std::ranges::binary_search(kept_indexes_, literal_count_++)) return;
    statement_.literals.push_back({*kind, get_literal_text(token)});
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
  std::optional<int> kept_depth_;  // That of the current clause, if it keeps all its literals.
  bool has_groups_ = false;
  bool may_compare_sort_keys_ = false;  // They have a call, or the statement has DISTINCT.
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
  const Lexer initial_lexer = lexer;
  StatementNormalizer normalizer(command, kept_indexes, statement);
  for (Token token = lexer.read_token(); token.kind != TokenKind::end && !token.is_symbol(';');
       token = lexer.read_token()) {
    if (!normalizer.add_token(token)) return false;
  }
  if (!statement.keeps_output_literals && normalizer.may_separate_key_from_output()) {
    statement = {.keeps_output_literals = true};
    lexer = initial_lexer;
    return normalize_statement(command, lexer, kept_indexes, statement);
  }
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
  NormalizedStatement result{.keeps_output_literals = statement.keeps_output_literals};
  const bool is_normalized = normalize_statement(lexer.read_token(), lexer, kept_indexes, result);
  CHECK(is_normalized);
  return result;
}

}  // namespace interlock::sql
