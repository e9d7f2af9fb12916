#include "sql/parse/lexer.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <utility>

namespace interlock::sql {
namespace {

bool is_word_start(char character) {
  return absl::ascii_isalpha(character) || character == '_' || (character & 0x80) != 0;
}

bool is_tag_character(char character) {
  return is_word_start(character) || absl::ascii_isdigit(character);
}

bool is_space(char character) { return absl::ascii_isspace(character) && character != '\v'; }

}  // namespace

Token Lexer::read_token() {
  while (offset_ < query_.size()) {
    const std::size_t begin = offset_;
    if (is_space(peek())) {
      ++offset_;
    } else if (peek() == '-' && peek(1) == '-') {
      offset_ = std::min(query_.find_first_of("\r\n", offset_), query_.size());
    } else if (peek() == '/' && peek(1) == '*') {
      if (!skip_block_comment()) return {TokenKind::special_string, query_.substr(begin)};
    } else {
      const TokenKind kind = skip_token();
      return {kind, query_.substr(begin, offset_ - begin)};
    }
  }
  return {TokenKind::end, query_.substr(query_.size())};
}

TokenKind Lexer::skip_token() {
  const char first = peek();
  const bool continues_escapes = std::exchange(is_after_escape_string_, false) && first == '\'';
  if (continues_escapes || ((first == 'e' || first == 'E') && peek(1) == '\'')) {
    if (!continues_escapes) ++offset_;
    skip_quoted('\'', true);
    is_after_escape_string_ = true;
    return TokenKind::special_string;
  }
  if (is_word_start(first)) {
    while (is_tag_character(peek()) || peek() == '$') ++offset_;
    return TokenKind::word;
  }
  if (absl::ascii_isdigit(first) || (first == '.' && absl::ascii_isdigit(peek(1)))) {
    skip_number();
    return TokenKind::number;
  }
  if (first == '\'' || first == '"') {
    if (!skip_quoted(first, false)) return TokenKind::special_string;
    return first == '"' ? TokenKind::quoted_identifier : TokenKind::string;
  }
  if (first == '$') return skip_dollar_token();
  ++offset_;
  return TokenKind::symbol;
}

bool Lexer::skip_block_comment() {
  std::size_t depth = 0;
  while (offset_ < query_.size()) {
    if (peek() == '/' && peek(1) == '*') {
      offset_ += 2;
      ++depth;
    } else if (peek() == '*' && peek(1) == '/') {
      offset_ += 2;
      if (--depth == 0) return true;
    } else {
      ++offset_;
    }
  }
  return false;
}

bool Lexer::skip_quoted(char quote, bool has_escapes) {
  ++offset_;
  while (offset_ < query_.size()) {
    if (!has_escapes) offset_ = std::min(query_.find(quote, offset_), query_.size() - 1);
    if ((peek() == quote && peek(1) == quote) || (has_escapes && peek() == '\\')) {
      offset_ = std::min(offset_ + 2, query_.size());
    } else if (query_[offset_++] == quote) {
      return true;
    }
  }
  return false;
}

TokenKind Lexer::skip_dollar_token() {
  if (absl::ascii_isdigit(peek(1))) {
    ++offset_;
    skip_digits();
    return TokenKind::parameter;
  }
  std::size_t tag_size = 1;
  while (is_tag_character(peek(tag_size))) ++tag_size;
  if (peek(tag_size++) != '$') {
    ++offset_;
    return TokenKind::symbol;
  }
  const std::size_t close = query_.find(query_.substr(offset_, tag_size), offset_ + tag_size);
  offset_ = close == std::string_view::npos ? query_.size() : close + tag_size;
  return TokenKind::special_string;
}

void Lexer::skip_number() {
  skip_digits();
  if (peek() == '.') {
    ++offset_;
    skip_digits();
  }
  if (peek() != 'e' && peek() != 'E') return;
  const std::size_t marker_size = peek(1) == '+' || peek(1) == '-' ? 2 : 1;
  if (!absl::ascii_isdigit(peek(marker_size))) return;
  offset_ += marker_size;
  skip_digits();
}

void Lexer::skip_digits() {
  while (absl::ascii_isdigit(peek())) ++offset_;
}

std::string_view find_clause(std::string_view text,
                             std::initializer_list<std::string_view> keywords) {
  Lexer lexer(text);
  const char* begin = nullptr;
  const char* end = nullptr;
  int depth = 0;
  for (Token token = lexer.read_token(); token.kind != TokenKind::end; token = lexer.read_token()) {
    depth += static_cast<int>(token.is_symbol('(')) - static_cast<int>(token.is_symbol(')'));
    if (begin == nullptr && depth == 0 &&
        std::ranges::any_of(keywords,
                            [&](std::string_view keyword) { return token.is_keyword(keyword); })) {
      begin = token.text.begin();
    }
    if (begin != nullptr) end = token.text.end();
  }
  return {begin, end};
}

std::size_t measure_constant(std::string_view text) {
  std::size_t size = 0;
  Lexer lexer(text);
  for (Token token = lexer.read_token(); token.kind != TokenKind::end; token = lexer.read_token()) {
    if (token.kind == TokenKind::string || token.kind == TokenKind::special_string) {
      size = token.text.end() - text.begin();
    } else if (size != 0 && !token.is_keyword("uescape")) {
      break;
    }
  }
  return size;
}

}  // namespace interlock::sql
