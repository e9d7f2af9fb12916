#include "sql/ddl/table_change.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "sql/catalog/keys.h"
#include "sql/ddl/backfill.h"
#include "sql/ddl/foreign_keys.h"
#include "sql/ddl/global_keys.h"
#include "sql/ddl/index_build.h"
#include "sql/ddl/online_change.h"
#include "sql/ddl/online_plan.h"
#include "sql/ddl/table_rewrite.h"
#include "sql/execute/raw_operations.h"
#include "sql/jobs/job_driver.h"
#include "sql/jobs/job_store.h"
#include "sql/jobs/statement_job_context.h"

namespace interlock::sql {
namespace {

constexpr std::uint32_t max_attempt_count = JobDriver::max_statement_failure_count;
constexpr Duration poll_interval = 200ms;

Error make_unknown_outcome_error(std::string_view index_name) {
  Error error(error_code::statement_completion_unknown,
              fmt::format("the outcome of building index \"{}\" is unknown", index_name));
  error.hint =
      "The cluster finishes or removes the index by itself. Repeat the statement to wait for that.";
  return error;
}

// Returns once the index `key_space` is published or removed, with the catalog of that time.
Task<Catalog> wait_for_index_build(JobContext& context, KeySpace key_space) {
  for (std::uint32_t failure_count = 0;;) {
    try {
      Catalog catalog = co_await context.read_home_catalog();
      const std::shared_ptr<const Table> table = find_indexed_table(catalog, key_space);
      if (table == nullptr ||
          table->indexes[find_index_position(*table, key_space)].state == IndexState::ready) {
        co_return catalog;
      }
      const std::optional<JobDefinition> missing_job =
          co_await find_missing_index_build(context, *table, key_space);
      if (missing_job) co_await create_job_if_absent(context, *missing_job);
      failure_count = 0;
    } catch (const Error& error) {
      if (!is_transient_failure(error)) throw;
      if (++failure_count >= max_attempt_count) throw make_stalled_job_error(error);
    }
    co_await context.sleep_for(poll_interval);
  }
}

// One statement's online build, from adding the index to reporting the outcome.
class IndexAddition {
 public:
  IndexAddition(SchemaContext& schema, TableEdit edit)
      : schema_(schema),
        context_(schema.get_session()),
        table_(std::move(edit.table)),
        index_(table_.indexes.back()) {}

  Task<> add_index() {
    table_.indexes.back().state = IndexState::building;
    CatalogChange change;
    change.put_table(table_);
    const JobDefinition definition = define_job();
    SiteOperations operations = co_await schema_.build_change_operations(change);
    const Catalog catalog = schema_.get_catalog().apply_change(change);
    IndexBuild build(context_, catalog);
    JobDriver driver(context_, build, definition.id, JobDriver::Role::statement);
    operations.push_back({definition.site, driver.make_creation_operation(definition)});
    const Error unknown_outcome = make_unknown_outcome_error(index_.name);
    co_await commit_job_creation(context_, std::move(operations), unknown_outcome);
    schema_.get_session().release_schema_lock();
    // This makes the session reload its shared catalog after the statement.
    schema_.set_catalog(catalog);

    const JobDriver::Outcome outcome = co_await driver.drive_job();
    if (outcome == JobDriver::Outcome::succeeded) co_return;
    if (outcome == JobDriver::Outcome::failed) throw driver.get_error();
    if (outcome == JobDriver::Outcome::unknown) throw Error(unknown_outcome);
    // The job never existed, or it has ended and its record has expired.
    const Catalog final_catalog = co_await wait_for_index_build(context_, index_.key_space);
    if (find_indexed_table(final_catalog, index_.key_space) == nullptr)
      throw_error(error_code::serialization_failure, "could not build index \"{}\"", index_.name);
  }

 private:
  JobDefinition define_job() {
    const std::shared_ptr<const Table> original = schema_.get_catalog().find_table(table_.name);
    std::vector<std::uint32_t> nullable_columns;
    for (const std::uint32_t column : index_.list_used_columns()) {
      if (table_.columns[column].is_not_null && !original->columns[column].is_not_null)
        nullable_columns.push_back(column);
    }
    JobDefinition definition = define_index_build(
        table_, index_.key_space, schema_.get_session().get_site_map(), nullable_columns);
    definition.site = context_.get_home_site();
    definition.user_name = schema_.get_session().get_user_name();
    definition.step_row_count = schema_.get_session().get_job_step_row_count();
    return definition;
  }

  SchemaContext& schema_;
  StatementJobContext context_;
  Table table_;
  const Index index_;
};

std::optional<Index> find_awaited_index(
    const Catalog& catalog, const std::function<bool(const Table&, const Index&)>& is_awaited) {
  for (const auto& [name, table] : catalog.get_tables()) {
    for (const Index& index : table->indexes) {
      if (index.state == IndexState::building && is_awaited(*table, index)) return index;
    }
  }
  return std::nullopt;
}

Task<> apply_in_transaction(SchemaContext& context, TableEdit edit) {
  if (edit.needs_rewrite) {
    co_await rewrite_table(context, std::move(edit));
    co_return;
  }
  StatementContext& session = context.get_session();
  CatalogChange change;
  change.put_table(edit.table);
  for (const KeySpace key_space : edit.dropped_indexes) change.drop_key_space(key_space);
  co_await context.apply_change(session, std::move(change));
  const std::shared_ptr<const Table> table = context.get_catalog().find_table(edit.table.name);
  for (const RowValidation& validation : edit.validations) {
    SiteOperations operations = build_validation_operations(
        table, validation, session.get_site_map(), session.get_environment());
    const OperationResults results =
        co_await session.run_operations(std::move(operations), Continuation::more_rounds);
    check_validation_results(validation, results);
  }
  for (const KeySpace key_space : edit.added_indexes) {
    std::vector<SiteSpan> spans = get_row_spans(*table, session.get_site_map());
    const Program program = make_backfill_program(table, key_space);
    while (!spans.empty()) {
      SiteOperations operations;
      for (const SiteSpan& span : spans) {
        operations.push_back({span.site});
        program.build_operation({.spans = {&span.span, 1}}, session.get_environment(),
                                operations.back().operation);
      }
      const OperationResults results =
          co_await session.run_operations(std::move(operations), Continuation::more_rounds);
      append_remainders(std::exchange(spans, {}), results, spans);
    }
    const Index& index = table->indexes[find_index_position(*table, key_space)];
    if (index.is_global()) co_await fill_entry_table(context, *table, index);
  }
  for (const ForeignKey& key : table->foreign_keys) {
    if (std::ranges::count(edit.unvalidated_key_ids, key.id) == 0) continue;
    co_await validate_foreign_key(context, *table, key);
  }
}

// Returns true if a job has applied `edit`, or is to apply it.
Task<bool> apply_in_job(SchemaContext& context, TableEdit& edit) {
  skip_constant_validations(context, edit);
  if (!context.get_edit_receiver()) co_return co_await try_online_change(context, edit);
  context.get_edit_receiver()(std::move(edit));
  co_return true;
}

}  // namespace

Task<> commit_job_creation(JobContext& context, SiteOperations operations,
                           const Error& unknown_outcome) {
  bool may_have_committed = false;
  for (std::uint32_t attempt_count = 1;; ++attempt_count) {
    try {
      if (attempt_count > 1) co_await context.sleep_for(poll_interval);
      co_await context.run_transaction(operations);
      co_return;
    } catch (const Error& error) {
      if (error.code == error_code::statement_completion_unknown) may_have_committed = true;
      if (error.code == error_code::stale_catalog && may_have_committed) co_return;
      if (error.code == error_code::stale_catalog) throw;
      if (!is_transient_failure(error) || attempt_count == max_attempt_count)
        throw may_have_committed ? unknown_outcome : error;
    }
  }
}

Task<> apply_table_edit(SchemaContext& context, TableEdit edit) {
  const bool is_applied = co_await apply_in_job(context, edit);
  if (is_applied) co_return;
  Task<> change = apply_in_transaction(context, std::move(edit));
  co_await change;
}

Task<> apply_index_addition(SchemaContext& context, TableEdit edit) {
  // During an online build, a write to a unique index depends on how far the backfill of its own
  // copy has come, which would make the copies diverge.
  if (!context.get_session().is_whole_transaction() || edit.table.is_temporary() ||
      edit.table.indexes.back().is_global() ||
      (edit.table.is_replicated && edit.table.indexes.back().rejects_rows())) {
    co_await apply_table_edit(context, std::move(edit));
    co_return;
  }
  // An index build validates NOT NULL in one transaction.
  if (!edit.validations.empty()) {
    const bool is_applied = co_await apply_in_job(context, edit);
    if (is_applied) co_return;
  }
  IndexAddition addition(context, std::move(edit));
  co_await addition.add_index();
}

void check_index_is_built(const Index& index) {
  if (index.state != IndexState::building) return;
  throw_error(error_code::serialization_failure, "index \"{}\" is still being built", index.name);
}

Task<> wait_for_index_builds(SchemaContext& context,
                             std::function<bool(const Table&, const Index&)> is_awaited) {
  StatementJobContext job_context(context.get_session());
  while (const std::optional<Index> index = find_awaited_index(context.get_catalog(), is_awaited)) {
    if (!context.get_session().is_whole_transaction()) check_index_is_built(*index);
    context.get_session().release_schema_lock();
    Catalog catalog = co_await wait_for_index_build(job_context, index->key_space);
    context.set_catalog(std::move(catalog));
  }
}

}  // namespace interlock::sql
