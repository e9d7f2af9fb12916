#pragma once

#include <cstddef>
#include <initializer_list>
#include <string_view>

namespace interlock::sql {

enum class TokenKind {
  end,
  word,  // A keyword or an unquoted identifier.
  quoted_identifier,
  number,
  string,          // A terminated '...' literal with no prefix.
  special_string,  // An escape, dollar-quoted or unterminated literal, or an unterminated comment.
  parameter,
  symbol,  // One character of punctuation or of an operator.
};

struct Token {
  TokenKind kind = TokenKind::end;
  std::string_view text;

  bool is_symbol(char symbol) const { return kind == TokenKind::symbol && text[0] == symbol; }
  // `keyword` is in lower case.
  bool is_keyword(std::string_view keyword) const {
    if (kind != TokenKind::word || text.size() != keyword.size()) return false;
    for (std::size_t index = 0; index < text.size(); ++index) {
      if ((text[index] | 0x20) != keyword[index]) return false;
    }
    return true;
  }
};

// Finds the same literal, identifier and comment boundaries as PostgreSQL's scanner, without
// allocating. It validates nothing.
class Lexer {
 public:
  explicit Lexer(std::string_view query) : query_(query) {}

  Token read_token();

 private:
  char peek(std::size_t distance = 0) const {
    return offset_ + distance < query_.size() ? query_[offset_ + distance] : '\0';
  }
  // Each of these returns false if the construct is not terminated.
  bool skip_block_comment();
  bool skip_quoted(char quote, bool has_escapes);
  TokenKind skip_token();
  TokenKind skip_dollar_token();
  void skip_number();
  void skip_digits();

  std::string_view query_;
  std::size_t offset_ = 0;
  // A string that follows an escape string continues it, with the same escapes.
  bool is_after_escape_string_ = false;
};

// Returns the tokens of `text` from the first one outside parentheses that is one of `keywords`.
std::string_view find_clause(std::string_view text,
                             std::initializer_list<std::string_view> keywords);

// Returns the size of the string constant that `text` starts with. It may have a prefix, further
// lines, and UESCAPE.
std::size_t measure_constant(std::string_view text);

}  // namespace interlock::sql
