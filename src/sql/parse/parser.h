#pragma once

#include <pg_query/pg_query.pb-c.h>

#include <cstddef>
#include <memory>
#include <string_view>
#include <vector>

namespace interlock::sql {

inline constexpr std::size_t max_query_bytes = std::size_t{16} << 20;
inline constexpr std::size_t max_token_count = 1'000'000;
// Bounds the depth of a parse tree, which the parser and the binder walk recursively. Each word,
// operator and bracket of an expression counts, as do those of the expressions that enclose it.
// Commas, AND, OR and WHEN separate the items of flat lists, so they restart the count.
inline constexpr std::size_t max_nesting_depth = 600;

struct ParsedStatement {
  const PgQuery__Node* node = nullptr;
  std::string_view query;             // The whole query, which node locations index.
  std::string_view text;              // This statement, without its semicolon.
  std::shared_ptr<const void> owner;  // Keeps the three members above valid.
  std::size_t owned_bytes = 0;        // The memory of `owner`, which a query's statements share.
};

// Parses zero or more statements with PostgreSQL 15's grammar. `query` is valid UTF-8. Throws
// Error: 42601 with a position, or 54000 or 54001 past a limit. Thread-safe.
std::vector<ParsedStatement> parse_query(std::string_view query);

// Parses the text of a stored expression. The result's `node` is that expression.
ParsedStatement parse_stored_text(std::string_view text);

}  // namespace interlock::sql
