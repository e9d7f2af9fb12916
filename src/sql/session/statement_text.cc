#include "sql/session/statement_text.h"

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <charconv>
#include <optional>

#include "base/ascii.h"
#include "base/hash.h"
#include "sql/parse/lexer.h"

namespace interlock::sql {
namespace {

constexpr std::size_t max_hashed_size = std::size_t{64} << 10;
constexpr std::size_t max_shown_size = 4096;

bool is_string(const Token& token) {
  return token.kind == TokenKind::string || token.kind == TokenKind::special_string;
}

bool is_constant(const Token& token) { return is_string(token) || token.kind == TokenKind::number; }

void visit_tokens(std::string_view text, absl::FunctionRef<void(const Token&)> visitor) {
  Lexer lexer(text);
  for (Token token = lexer.read_token(); token.kind != TokenKind::end; token = lexer.read_token())
    visitor(token);
}

// Returns `text` up to its last token, without leading white space.
std::string replace_tokens(std::string_view text,
                           absl::FunctionRef<std::optional<std::string>(const Token&)> replace) {
  std::string result;
  text.remove_prefix(std::min(text.find_first_not_of(" \t\r\n"), text.size()));
  const char* copied_end = text.begin();
  visit_tokens(text, [&](const Token& token) {
    result.append(copied_end, token.text.begin());
    const std::optional<std::string> replacement = replace(token);
    result += replacement ? std::string_view(*replacement) : token.text;
    copied_end = token.text.end();
  });
  return result;
}

}  // namespace

std::uint64_t compute_query_id(std::string_view text) {
  std::uint64_t hash = 0;
  visit_tokens(text.substr(0, max_hashed_size), [&](const Token& token) {
    std::uint64_t token_hash = 0;
    if (token.kind == TokenKind::word) {
      token_hash = hash_bytes(to_lower_case(token.text));
    } else if (!is_constant(token) && token.kind != TokenKind::parameter) {
      token_hash = hash_bytes(token.text);
    }
    hash = combine_hashes(hash, token_hash);
  });
  return hash | 1;
}

std::string replace_constants(std::string_view text) {
  text = truncate_text(text, max_shown_size);
  std::uint32_t last_parameter = 0;
  visit_tokens(text, [&](const Token& token) {
    std::uint16_t number = 0;
    if (token.kind == TokenKind::parameter)
      std::from_chars(token.text.begin() + 1, token.text.end(), number);
    last_parameter = std::max<std::uint32_t>(last_parameter, number);
  });
  return replace_tokens(text, [&](const Token& token) {
    return is_constant(token) ? std::optional("$" + std::to_string(++last_parameter))
                              : std::nullopt;
  });
}

std::string redact_passwords(std::string_view text) {
  bool follows_keyword = false;
  return replace_tokens(text, [&](const Token& token) {
    follows_keyword = !token.is_symbol(';') && (follows_keyword || token.is_keyword("password"));
    // The body of a DO block or a routine, or the text for EXECUTE, may be a statement itself.
    if (is_string(token) && to_lower_case(token.text).find("password") != std::string::npos)
      follows_keyword = true;
    return follows_keyword && is_string(token) ? std::optional<std::string>("'********'")
                                               : std::nullopt;
  });
}

std::string_view truncate_text(std::string_view text, std::size_t max_size) {
  if (text.size() <= max_size) return text;
  while (max_size > 0 && (text[max_size] & 0xc0) == 0x80) --max_size;
  return text.substr(0, max_size);
}

}  // namespace interlock::sql
