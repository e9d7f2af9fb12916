#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace interlock::sql {

// The type of a literal as a parameter. A string's type is inferred, as for a parameter of OID 0.
enum class LiteralKind : char { int4 = 'i', int8 = 'l', numeric = 'n', string = 's' };

struct Literal {
  LiteralKind kind;
  std::string text;  // In PostgreSQL's text input format, without quotes.
};

struct NormalizedStatement {
  // The statement with $1, $2, ... for its literals, followed by a comment that lists their kinds.
  // It is both valid SQL and a complete plan cache key.
  std::string text;
  std::vector<Literal> literals;
  std::string_view original_text;  // Points into the query.
  // Only its conditions, its inserted or assigned values, and its LIMIT have parameters.
  bool keeps_output_literals = false;
};

// Splits `query` into statements and replaces their literals by parameters, in one pass. Returns
// false unless every statement is SELECT, INSERT, UPDATE, DELETE, CALL or transaction control, or
// the EXPLAIN of one, which thereby shows the plan that its statement runs.
//
// If a normalized statement parses and prepares, and its literals convert to the inferred types,
// it gives the same result as the original. After any error in those steps, the caller must use the
// original text instead, which may be valid and has the right error positions. It must also restore
// each literal whose inferred type is interval: the target's fields give '2' its unit, as in
// '2'::interval day, and a parameter's type has no fields.
bool normalize_query(std::string_view query, std::vector<NormalizedStatement>& statements);

// Returns `statement`, a result of normalize_query(), with its original text in place of the
// literals at `kept_indexes`, which ascend.
NormalizedStatement restore_literals(const NormalizedStatement& statement,
                                     std::span<const std::uint32_t> kept_indexes);

}  // namespace interlock::sql
