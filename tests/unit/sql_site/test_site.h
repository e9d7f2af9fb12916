#pragma once

#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "base/error.h"
#include "sql/catalog/keys.h"
#include "sql/execute/operation_executor.h"
#include "sql/execute/program.h"
#include "sql/execute/raw_operations.h"
#include "sql/expression/expression_builder.h"
#include "sql/types/text_format.h"
#include "support/map_view.h"

namespace interlock::sql {

inline Expression make_integer(std::int64_t value) {
  return make_constant(Value(value), TypeId::integer);
}

inline Expression make_literal(std::string text) {
  return make_constant(Value(std::move(text)), TypeId::unknown);
}

// Returns the SQLSTATE that `function` throws, or "none".
template <typename Function>
std::string get_error_code(Function function) {
  try {
    function();
  } catch (const Error& error) {
    return error.code;
  }
  return "none";
}

// An executor over a map, with the table
//   slots (id bigint PRIMARY KEY, route text, available integer NOT NULL CHECK (available >= 0)).
struct TestSite {
  TestSite() {
    table.columns = {{"id", TypeId::bigint, true},
                     {"route", TypeId::text},
                     {"available", TypeId::integer, true}};
    table.indexes = {{"slots_pkey", make_key_space(1 << 8), {0}, true}};
    table.checks = {{"slot_available", make_call(">=", get_column(2), make_integer(0))}};
    publish_table();
  }

  // Stores `table` under a new version.
  void publish_table() {
    CatalogChange change{.version = ++table.version};
    change.put_table(table);
    executor->execute_operation(make_catalog_change_operation(change.version - 1, change), view);
  }

  Expression get_column(std::uint32_t position) const {
    return make_column(position, table.columns[position].type);
  }

  Assignment make_assignment(std::uint32_t position, Expression value) const {
    return {position,
            make_cast(std::move(value), table.columns[position].type, CastContext::assignment)};
  }

  KeySpan make_point(std::int64_t id) const {
    return *make_key_span(table.indexes[0], Row{Value(id)});
  }
  KeySpan make_full_span(std::size_t index_position = 0) const {
    return *make_key_span(table.indexes[index_position], {});
  }

  Program compile_program(ProgramDefinition definition) const {
    return {std::make_shared<const Table>(table), std::move(definition)};
  }

  proto::Operation build_operation(ProgramDefinition definition, const Arguments& arguments) {
    kv::Operation operation;
    compile_program(std::move(definition)).build_operation(arguments, environment, operation);
    return operation.make_message();
  }

  proto::OperationResult run_program(ProgramDefinition definition, const Arguments& arguments) {
    return executor->execute_operation(build_operation(std::move(definition), arguments), view);
  }

  Table table{.id = 7, .name = "slots", .fixed_site = 1};
  support::MapView view;
  Environment environment;
  std::unique_ptr<kv::OperationExecutor> executor = create_operation_executor();
};

}  // namespace interlock::sql
