#pragma once

#include <optional>
#include <string>
#include <vector>

#include "sql/bind/system_objects.h"
#include "sql/catalog/descriptors.h"
#include "sql/parse/nodes.h"

namespace interlock::sql {

// The header of a CREATE FUNCTION or CREATE PROCEDURE statement.
struct Signature {
  std::string name;
  std::vector<RoutineParameter> parameters;
  std::vector<ResultColumn> results;  // Empty for void.
  // If `results` are OUT parameters: for each, its index in `parameters` if it is INOUT.
  std::vector<std::optional<std::size_t>> output_parameters;
  // The n of $n in PL/pgSQL, for each of `parameters` and `output_parameters`.
  std::vector<std::size_t> input_numbers;
  std::vector<std::size_t> output_numbers;
  std::vector<const Node*> defaults;  // For each of `parameters`; nullptr if it has none.
  bool returns_row = false;           // `results` are the columns of a table or view.
  bool returns_trigger = false;
  // Of the table whose trigger calls it. The first parameters are then the fields of OLD and NEW.
  std::size_t trigger_column_count = 0;
  std::string_view null_record;  // "old" for an INSERT, and "new" for a DELETE.
  bool returns_set = false;
  bool is_volatile = true;
  bool is_security_definer = false;
  std::optional<SearchPath> search_path;
  bool is_strict = false;
  bool is_plpgsql = false;
  const char* source_text = nullptr;  // The body in the form AS '...'.
};

}  // namespace interlock::sql
