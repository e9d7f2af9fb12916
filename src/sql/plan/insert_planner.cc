#include "sql/plan/insert_planner.h"

#include <numeric>

#include "sql/expression/expression_builder.h"
#include "sql/parse/nodes.h"
#include "sql/plan/planner.h"
#include "sql/plan/row_sources.h"
#include "sql/plan/table_access.h"

namespace interlock::sql {
namespace {

using Rows = std::vector<Row>;

std::uint32_t get_site_column(const Table& table) {
  return table.get_primary_key().columns.front();
}

// Returns the site of a row whose first key column is `value`. Throws Error if there is none.
SiteId get_row_site(const Table& table, const Value& value, StatementContext& context) {
  if (table.fixed_site != 0) return table.fixed_site;
  const SiteId site_count = context.get_site_count();
  if (!value.is_null() && value.get_integer() >= 1 && value.get_integer() <= site_count) {
    return static_cast<SiteId>(value.get_integer());
  }
  // The site reports the NOT NULL violation.
  if (value.is_null()) return context.get_home_site();
  const std::string& column_name = table.columns[get_site_column(table)].name;
  Error error(error_code::check_violation,
              fmt::format("site column \"{}\" of relation \"{}\" is {}, but must be from 1 to {}",
                          column_name, table.name, value.get_integer(), site_count));
  error.table_name = table.name;
  error.column_name = column_name;
  throw std::move(error);
}

// Computes rows on the gateway and sends each to its site.
class RowInsert final : public PlanNode {
 public:
  RowInsert(BoundInsert insert, PlanPointer source)
      : source_(std::move(source)),
        templates_(std::move(insert.templates)),
        program_(insert.table, std::move(insert.definition)) {
    for (const RowTemplate& row : templates_) {
      for (const std::uint32_t column : row.identity_columns) {
        if (std::ranges::count(identity_columns_, column) == 0) identity_columns_.push_back(column);
      }
    }
  }

  Task<StatementResult> run(Execution execution, Continuation continuation) const override {
    Rows rows;
    if (source_ != nullptr) {
      StatementResult input = co_await source_->run(execution, Continuation::more_rounds);
      rows = std::move(input.rows);
      for (Row& row : rows) {
        row = execution.evaluate_row(templates_.front().columns, row);
        execution.budget.add_row(row);
      }
    } else {
      rows = evaluate_templates(execution);
    }
    for (const std::uint32_t column : identity_columns_) {
      co_await assign_identity(execution, column, rows);
    }

    std::vector<SiteId> row_sites;  // Empty if all rows are at one site.
    SiteOperations operations = build_operations(execution, rows, row_sites);
    const OperationResults results =
        co_await execution.context.run_operations(std::move(operations), continuation);
    StatementResult result = combine_results(results);
    if (!row_sites.empty() && result.rows.size() == row_sites.size()) {
      restore_order(row_sites, result.rows);
    }
    co_return result;
  }

  SiteOperations build_single_round(const Execution& execution) const override {
    if (source_ != nullptr || !identity_columns_.empty()) return {};
    Rows rows = evaluate_templates(execution);
    std::vector<SiteId> row_sites;
    return build_operations(execution, rows, row_sites);
  }

 private:
  Rows evaluate_templates(const Execution& execution) const {
    Rows rows;
    rows.reserve(templates_.size());
    for (const RowTemplate& row : templates_) {
      execution.budget.add_row(rows.emplace_back(execution.evaluate_row(row.columns)));
    }
    return rows;
  }

  Task<> assign_identity(Execution execution, std::uint32_t column, Rows& rows) const {
    std::vector<Value*> targets;
    for (std::size_t index = 0; index < rows.size(); ++index) {
      const RowTemplate& row = templates_[source_ != nullptr ? 0 : index];
      if (std::ranges::count(row.identity_columns, column) != 0) {
        targets.push_back(&rows[index][column]);
      }
    }
    const Table& table = program_.get_table();
    const std::vector<std::int64_t> values =
        co_await execution.context.allocate_identity_values(table, column, targets.size());
    for (std::size_t index = 0; index < targets.size(); ++index) {
      *targets[index] = cast_value(Value(values[index]), TypeId::bigint, table.columns[column].type,
                                   CastContext::assignment, execution.environment);
    }
  }

  SiteOperations build_operations(const Execution& execution, Rows& rows,
                                  std::vector<SiteId>& row_sites) const {
    const Table& table = program_.get_table();
    const auto get_site = [&](const Row& row) {
      return get_row_site(table, row[get_site_column(table)], execution.context);
    };
    SiteOperations operations;
    const SiteId first_site = rows.empty() ? execution.context.get_home_site() : get_site(rows[0]);
    if (std::ranges::all_of(rows, [&](const Row& row) { return get_site(row) == first_site; })) {
      execution.add_operation(program_, first_site, {.rows = rows}, operations);
      return operations;
    }
    std::vector<Rows> rows_by_site(execution.context.get_site_count() + 1);
    for (Row& row : rows) {
      row_sites.push_back(get_site(row));
      rows_by_site[row_sites.back()].push_back(std::move(row));
    }
    for (SiteId site = 1; site < rows_by_site.size(); ++site) {
      if (rows_by_site[site].empty()) continue;
      execution.add_operation(program_, site, {.rows = rows_by_site[site]}, operations);
    }
    return operations;
  }

  // Reorders the rows of RETURNING from site order to the order of the inserted rows.
  static void restore_order(std::span<const SiteId> row_sites, Rows& rows) {
    std::vector<std::size_t> positions(rows.size());
    std::iota(positions.begin(), positions.end(), 0);
    std::ranges::stable_sort(positions, {}, [&](std::size_t index) { return row_sites[index]; });
    Rows ordered(rows.size());
    for (std::size_t index = 0; index < rows.size(); ++index) {
      ordered[positions[index]] = std::move(rows[index]);
    }
    rows = std::move(ordered);
  }

  PlanPointer source_;
  std::vector<RowTemplate> templates_;
  Program program_;
  std::vector<std::uint32_t> identity_columns_;
};

// Generates rows at their site, from a series of integers.
class SeriesInsert final : public PlanNode {
 public:
  SeriesInsert(BoundInsert insert, BoundSeries series, Expression site)
      : series_(std::move(series)),
        site_(std::move(site)),
        program_(insert.table, std::move(insert.definition)) {}

  Task<StatementResult> run(Execution execution, Continuation continuation) const override {
    const SiteId site =
        get_row_site(program_.get_table(), execution.evaluate(site_), execution.context);
    SiteOperations operations;
    execution.add_operation(program_, site, {.series = evaluate_series(series_, execution)},
                            operations);
    const OperationResults results =
        co_await execution.context.run_operations(std::move(operations), continuation);
    co_return combine_results(results);
  }

 private:
  BoundSeries series_;
  Expression site_;
  Program program_;
};

// Returns null unless the source is a plain select from integers, and all rows go to one site.
PlanPointer plan_series_insert(BoundInsert insert) {
  const auto* select = std::get_if<BoundSelect>(&insert.source->body);
  if (select == nullptr || !select->from || select->is_aggregate || select->is_distinct ||
      !select->sort_keys.empty() || select->limit.count || select->limit.offset ||
      !insert.source->subqueries.empty() || !select->correlated.subqueries.empty() ||
      !insert.templates.front().identity_columns.empty() ||
      insert.definition.conflict_action == ConflictAction::do_update) {
    return nullptr;
  }
  const auto* series = std::get_if<BoundSeries>(&select->from->source);
  if (series == nullptr || !series->first.type.is_integer()) return nullptr;

  ProgramDefinition& definition = insert.definition;
  definition.kind = ProgramKind::insert_series;
  if (!select->conditions.empty()) definition.filter = make_and(select->conditions);
  for (const Expression& column : insert.templates.front().columns) {
    definition.series_columns.push_back(substitute_columns(column, select->outputs));
  }
  Expression site = insert.table->fixed_site != 0
                        ? Expression{}
                        : definition.series_columns[get_site_column(*insert.table)];
  if (!is_row_independent(site)) return nullptr;
  return std::make_unique<SeriesInsert>(std::move(insert), *series, std::move(site));
}

}  // namespace

PlanPointer plan_insert(BoundInsert insert) {
  if (insert.source == nullptr) return plan_insert(std::move(insert), nullptr);
  if (PlanPointer plan = plan_series_insert(insert)) return plan;
  PlanPointer source = plan_statement(*insert.source);
  return plan_insert(std::move(insert), std::move(source));
}

PlanPointer plan_insert(BoundInsert insert, PlanPointer source) {
  return std::make_unique<RowInsert>(std::move(insert), std::move(source));
}

}  // namespace interlock::sql
