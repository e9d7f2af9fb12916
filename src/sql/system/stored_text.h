#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "sql/parse/parser.h"
#include "sql/system/catalog_snapshot.h"

namespace interlock::sql {

// Views and routines are stored as the text that created them. These functions return parts of it,
// edited so that its names mean what they meant then.

std::string format_view_query(const CatalogSnapshot& snapshot, const View& view);
// As format_default(), also for a default that is stored only as text.
std::string format_column_default(const CatalogSnapshot& snapshot, const Table& table,
                                  const Column& column, bool is_pretty, bool has_iso_intervals);

// What pg_proc and the pg_get_function* functions show of a routine.
struct RoutineDescription {
  struct Parameter {
    std::string name;
    char mode = 'i';  // As in pg_proc.proargmodes.
    std::uint32_t type_oid = 0;
    std::string type_text;
    std::string default_text;
  };

  RoutineDescription(const CatalogSnapshot& snapshot, const Routine& stored);

  std::string format_arguments(bool has_defaults) const;
  std::string format_definition() const;

  std::string qualified_name;
  bool is_procedure = false;
  std::vector<Parameter> parameters;
  std::uint32_t result_oid = 0;
  std::string result_text;  // Empty for a procedure.
  bool returns_set = false;
  std::string language = "sql";
  char volatility = 'v';
  bool is_strict = false;
  bool is_security_definer = false;
  std::optional<std::string> search_path;
  std::string row_relation;          // As in Signature.
  std::set<KeySpace> required_keys;  // As in TextReferences.
  std::string source;                // The body in the form AS '...'.
  std::string sql_body;              // The body in any other form.
};

}  // namespace interlock::sql
