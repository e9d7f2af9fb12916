#include "sql/ddl/table_change.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "sql/catalog/keys.h"
#include "sql/ddl/backfill.h"
#include "sql/ddl/foreign_keys.h"
#include "sql/ddl/global_keys.h"
#include "sql/ddl/index_build.h"
#include "sql/ddl/table_rewrite.h"
#include "sql/execute/raw_operations.h"

namespace interlock::sql {
namespace {

// With the backoff of IndexBuild, a statement outlasts a failover and gives up after about 6 s.
constexpr std::uint32_t max_attempt_count = 20;
constexpr Duration poll_interval = 200ms;

class StatementJobContext final : public JobContext {
 public:
  explicit StatementJobContext(StatementContext& session) : session_(session) {}

  SiteId get_home_site() const override { return session_.get_home_site(); }
  SiteId get_site_count() const override { return session_.get_site_count(); }
  ClusterVersion get_cluster_version() const override { return session_.get_cluster_version(); }
  Environment& get_environment() override { return session_.get_environment(); }
  Task<RoundResults> run_transactions(std::vector<SiteOperations> rounds) override {
    return session_.run_autonomous_transactions(std::move(rounds));
  }
  Task<> sleep_for(Duration duration) override { return session_.sleep_for(duration); }

 private:
  StatementContext& session_;
};

// A step's error can name the step's transaction id, which means nothing to the client.
Error make_step_error(const Error& error, std::string_view index_name) {
  if (!is_transient_failure(error)) return error;
  Error result(error_code::serialization_failure,
               fmt::format("could not build index \"{}\"", index_name));
  result.detail =
      error.is_retryable() ? error.message : "A leader changed, or a site is unavailable.";
  return result;
}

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
      const std::vector<std::vector<KeyValue>> job_rows =
          co_await context.scan_each_site(get_job_range(key_space));
      if (std::ranges::all_of(job_rows, &std::vector<KeyValue>::empty)) {
        Catalog catalog = co_await context.read_home_catalog();
        if (find_indexed_table(catalog, key_space) == nullptr) co_return catalog;
        // Unless it is published, the index has no job, and so may have no driver.
        IndexBuild build(context, std::move(catalog), key_space, max_attempt_count);
        co_await build.run_steps_or_roll_back();
        co_return build.get_catalog();
      }
      failure_count = 0;
    } catch (const Error& error) {
      if (!is_transient_failure(error) || ++failure_count >= max_attempt_count) throw;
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
    co_await start_build();
    std::optional<Error> failure;
    try {
      if (co_await finish_build()) co_return;
      failure = Error(error_code::object_not_in_prerequisite_state,
                      "the index was dropped, or its table truncated, while it was being built");
    } catch (const Error& error) {
      failure = make_step_error(error, index_.name);
    }
    if (!co_await roll_back_build()) co_return;
    throw *failure;
  }

 private:
  // Adds the index in the state `building`, and its job, in one transaction.
  Task<> start_build() {
    table_.indexes.back().state = IndexState::building;
    CatalogChange change;
    change.put_table(table_);
    const std::shared_ptr<const Table> original = schema_.get_catalog().find_table(table_.name);
    proto::IndexJob job = make_initial_job(table_, context_.get_site_count());
    for (const std::uint32_t column : index_.list_used_columns()) {
      if (table_.columns[column].is_not_null && !original->columns[column].is_not_null) {
        job.add_nullable_columns(column);
      }
    }
    job.set_is_validated(job.nullable_columns().empty());

    SiteOperations operations = co_await schema_.build_change_operations(change);
    build_.emplace(context_, schema_.get_catalog().apply_change(change), index_.key_space,
                   max_attempt_count);
    operations.push_back({context_.get_home_site(), build_->record_job(std::move(job))});

    bool may_have_committed = false;
    for (std::uint32_t attempt_count = 1;; ++attempt_count) {
      try {
        if (attempt_count > 1) co_await context_.sleep_for(poll_interval);
        co_await context_.run_transaction(operations);
        break;
      } catch (const Error& error) {
        if (error.code == error_code::statement_completion_unknown) may_have_committed = true;
        // The build's first step finds out whether the catalog has the index.
        if (error.code == error_code::stale_catalog && may_have_committed) break;
        if (error.code == error_code::stale_catalog) throw;
        if (!is_transient_failure(error) || attempt_count == max_attempt_count) {
          throw may_have_committed ? make_unknown_outcome_error(index_.name) : error;
        }
      }
    }
    is_start_certain_ = !may_have_committed;
    schema_.get_session().release_schema_lock();
    // This makes the session reload its shared catalog after the statement.
    schema_.set_catalog(build_->get_catalog());
  }

  // Returns false if another statement has dropped the index.
  Task<bool> finish_build() {
    const IndexBuild::State state = co_await build_->run_steps();
    if (state == IndexBuild::State::published) co_return true;
    if (state == IndexBuild::State::removed && is_start_certain_) co_return false;
    // A background driver took this one for dead. Or the index never existed.
    const Catalog catalog = co_await wait_for_index_build(context_, index_.key_space);
    if (find_indexed_table(catalog, index_.key_space) != nullptr) co_return true;
    throw Error(error_code::serialization_failure, "The build was interrupted.");
  }

  // Returns false if it is too late, because the index has been published.
  Task<bool> roll_back_build() {
    build_->request_rollback();
    try {
      co_return co_await build_->run_steps() != IndexBuild::State::published;
    } catch (const Error&) {
      if (!build_->is_rollback_durable()) throw make_unknown_outcome_error(index_.name);
    }
    co_return true;
  }

  SchemaContext& schema_;
  StatementJobContext context_;
  Table table_;
  const Index index_;
  std::optional<IndexBuild> build_;
  bool is_start_certain_ = true;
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

}  // namespace

Task<> apply_table_edit(SchemaContext& context, TableEdit edit) {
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
        table, validation, session.get_site_count(), session.get_environment());
    const OperationResults results =
        co_await session.run_operations(std::move(operations), Continuation::more_rounds);
    check_validation_results(validation, results);
  }
  for (const KeySpace key_space : edit.added_indexes) {
    std::vector<SiteSpan> spans = get_row_spans(*table, session.get_site_count());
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

Task<> apply_index_addition(SchemaContext& context, TableEdit edit) {
  // During an online build, a write to a unique index depends on how far the backfill of its own
  // copy has come, which would make the copies diverge.
  if (!context.get_session().is_whole_transaction() || edit.table.indexes.back().is_global() ||
      (edit.table.is_replicated && edit.table.indexes.back().is_unique)) {
    co_await apply_table_edit(context, std::move(edit));
    co_return;
  }
  IndexAddition addition(context, std::move(edit));
  co_await addition.add_index();
}

Task<> wait_for_index_builds(SchemaContext& context,
                             std::function<bool(const Table&, const Index&)> is_awaited) {
  StatementJobContext job_context(context.get_session());
  while (const std::optional<Index> index = find_awaited_index(context.get_catalog(), is_awaited)) {
    if (!context.get_session().is_whole_transaction()) {
      throw_error(error_code::serialization_failure, "index \"{}\" is still being built",
                  index->name);
    }
    context.get_session().release_schema_lock();
    try {
      Catalog catalog = co_await wait_for_index_build(job_context, index->key_space);
      context.set_catalog(std::move(catalog));
    } catch (const Error& error) {
      throw make_step_error(error, index->name);
    }
  }
}

}  // namespace interlock::sql
