#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "kv/operation_executor.h"
#include "sql/execute/operation_format.h"
#include "sql/execute/program_definition.h"
#include "sql/execute/row_codec.h"
#include "sql/execute/update_plan.h"
#include "sql/expression/evaluator.h"

namespace interlock::sql {

// A program that writes, as a site caches it.
struct DecodedProgram {
  DecodedProgram(std::shared_ptr<const Table> program_table, ProgramDefinition program_definition);

  std::shared_ptr<const Table> table;
  ProgramDefinition definition;
  std::vector<std::uint32_t> used_parameters;
  RowCodec codec;
  std::unique_ptr<const UpdatePlan> update_plan;  // Null without assignments.
};

// The state of one run of a program. Its methods and the functions below throw Error.
struct ProgramRun {
  EvaluationContext make_context(std::span<const Value> columns) {
    return {columns, arguments.parameters, arguments.environment};
  }
  bool passes_filter(const EvaluationContext& context) const {
    return !definition.filter || evaluate_condition(*definition.filter, context);
  }

  // Counts a row of the result, and appends its outputs, if there are any.
  void add_result_row(std::span<const Value> table_row);

  const Table& table;
  const ProgramDefinition& definition;
  const RowCodec& codec;
  const UpdatePlan* update_plan;
  DecodedArguments& arguments;
  kv::TransactionView& view;
  SiteId site;  // The site that stores the rows, or 0 if the run only predicts a result.
  proto::OperationResult result;
  bool is_bulk_update = false;  // See max_column_locked_row_count.
};

void run_update(ProgramRun& run);
void run_erase(ProgramRun& run);
// For ProgramKind::insert and insert_series.
void run_insert(ProgramRun& run);
void run_backfill(ProgramRun& run);

}  // namespace interlock::sql
