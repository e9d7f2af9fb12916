#include "sql/parse/quoting.h"

#include <absl/strings/str_replace.h>
#include <pg_query.h>
#include <pg_query/pg_query.pb-c.h>

#include <span>

#include "base/ascii.h"

namespace interlock::sql {
namespace {

// `word` is one token.
PgQuery__KeywordKind get_keyword_kind(const std::string& word) {
  const PgQueryScanResult scan = pg_query_scan(word.c_str());
  PgQuery__ScanResult* result = pg_query__scan_result__unpack(
      nullptr, scan.pbuf.len, reinterpret_cast<const std::uint8_t*>(scan.pbuf.data));
  const PgQuery__KeywordKind kind =
      result->n_tokens == 1 ? result->tokens[0]->keyword_kind : PG_QUERY__KEYWORD_KIND__NO_KEYWORD;
  pg_query__scan_result__free_unpacked(result, nullptr);
  pg_query_free_scan_result(scan);
  return kind;
}

// An unreserved keyword can be used as any name.
bool is_reserved_word(const std::string& word) {
  return get_keyword_kind(word) > PG_QUERY__KEYWORD_KIND__UNRESERVED_KEYWORD;
}

}  // namespace

// The token of a keyword is its upper-case spelling, sometimes with the suffix _P.
std::map<std::string, char> list_keywords() {
  constexpr std::string_view categories_by_kind = " UCTR";
  std::map<std::string, char> keywords;
  for (const ProtobufCEnumValue& token :
       std::span(pg_query__token__descriptor.values, pg_query__token__descriptor.n_values)) {
    std::string word = absl::AsciiStrToLower(token.name);
    if (word.ends_with("_p")) word.resize(word.size() - 2);
    const PgQuery__KeywordKind kind = get_keyword_kind(word);
    if (kind != PG_QUERY__KEYWORD_KIND__NO_KEYWORD) keywords[word] = categories_by_kind.at(kind);
  }
  return keywords;
}

std::string quote_identifier(std::string_view name) {
  constexpr std::size_t max_keyword_size = 32;
  const bool is_plain =
      !name.empty() && !absl::ascii_isdigit(name.front()) &&
      name.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789_") == name.npos;
  if (is_plain && (name.size() > max_keyword_size || !is_reserved_word(std::string(name))))
    return std::string(name);
  return '"' + absl::StrReplaceAll(to_absl(name), {{"\"", "\"\""}}) + '"';
}

std::string quote_literal(std::string_view text) {
  return (text.find('\\') == text.npos ? "'" : "E'") +
         absl::StrReplaceAll(to_absl(text), {{"'", "''"}, {"\\", "\\\\"}}) + "'";
}

}  // namespace interlock::sql
