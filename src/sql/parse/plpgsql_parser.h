#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "sql/parse/parser.h"

// The syntax of PL/pgSQL. libpg_query's parser for it has no catalog, and so takes every record for
// a scalar and drops the types of variables.
namespace interlock::sql::plpgsql {

using Name = std::vector<std::string>;  // Possibly qualified.
// An expression is parsed as the SELECT of it, and a type as the SELECT of a cast to it.
using Sql = std::optional<ParsedStatement>;

enum class StatementKind {
  block,        // `body`, which starts with the declarations; `alternatives` are its handlers.
  handler,      // `words` are its conditions, by name or SQLSTATE.
  declaration,  // targets[0]; sql[0] is the type and sql[1] the default. See `word`.
  // targets[0] := sql[0], which is also `words` if it is a name. sql[1] is a target with
  // subscripts.
  assignment,
  conditional,   // The first of `alternatives` whose sql[0] is true or absent. See `word`.
  loop,          // sql[0] is the condition of WHILE.
  integer_loop,  // FOR targets[0] IN sql[0] .. sql[1] BY sql[2]; `word` may be "reverse".
  query_loop,    // FOR targets IN sql[0]. `word` is "array" for FOREACH, or "cursor".
  // `word` is "open", "fetch" or "close", and `words` is the cursor's name. For OPEN and a loop,
  // sql[0] may be the query, and the rest are the arguments.
  cursor,
  jump,          // `word` is "exit" or "continue"; sql[0] is the condition.
  query,         // sql[0] INTO targets; `word` may be "strict" or "perform".
  return_value,  // `word` is "", "next" or "query".
  // `word` is the level, or empty to raise the current error again. sql[i] is the option words[i].
  // The option "format" is followed by its arguments, which have no word. `label` is a condition.
  raise,
  diagnostics,      // targets[i] = words[i]
  transaction_end,  // `word` is "commit" or "rollback".
};

struct Statement {
  StatementKind kind = StatementKind::block;
  std::string label;  // Of a block or loop, or that to which a jump refers.
  // For a declaration: "type" or "rowtype" of the name `words`, "record", "alias", or
  // "cursor", whose parameters are `body` and whose query may be sql[1].
  // For a conditional: "case" if it fails without a match. Then sql[0] may be the operand.
  std::string word;
  std::vector<std::string> words;
  std::vector<Name> targets;
  std::vector<Sql> sql;
  // For EXECUTE in a query, a query_loop, OPEN or RETURN QUERY: the expression whose value replaces
  // sql[0], and then those of USING.
  std::vector<Sql> dynamic_sql;
  std::vector<Statement> body;
  std::vector<Statement> alternatives;
  bool is_constant = false;
  bool is_not_null = false;
};

struct Program {
  std::string variable_conflict = "error";
  Statement block;
};

// The variable that the WHEN lists of a CASE with an operand compare with.
inline constexpr std::string_view case_operand_name = "CASE operand";

// Throws Error: 42601, or 0A000 for a statement that is not supported.
Program parse_program(std::string_view text);

// Parses the text of EXECUTE. Throws Error.
std::vector<ParsedStatement> parse_dynamic_sql(std::string_view text);

}  // namespace interlock::sql::plpgsql
