#include "sql/ddl/staged_load.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "sql/catalog/catalog_history.h"
#include "sql/catalog/change_validation.h"
#include "sql/ddl/global_keys.h"
#include "sql/ddl/job_chunks.h"
#include "sql/ddl/online_change_job.h"
#include "sql/ddl/online_passes.h"
#include "sql/ddl/staging_table.h"
#include "sql/execute/raw_operations.h"
#include "sql/jobs/job_store.h"
#include "sql/jobs/pacing.h"
#include "sql/types/row_encoding.h"

namespace interlock::sql {
namespace {

constexpr Duration load_heartbeat_interval = 500ms;
constexpr Duration watch_renewal_interval = 2s;
// These bound the memory of a load, whose chunks have about 1 MiB at most.
constexpr std::size_t max_running_chunk_count = 48;
constexpr std::size_t max_running_step_count = 16;  // Times the rows of a step.
constexpr std::size_t max_busy_step_count = 2;      // The same, while clients need the cluster.

JobDefinition complete_load_definition(JobContext& context, JobDefinition definition) {
  definition.id = draw_job_id(context.get_environment());
  definition.kind = JobKind::staged_load;
  definition.site = context.get_home_site();
  return definition;
}

// Returns the positions of the columns whose values an insert supplies.
std::vector<std::uint32_t> list_supplied_columns(const Table& table) {
  std::vector<std::uint32_t> positions;
  for (std::uint32_t position = 0; position < table.columns.size(); ++position) {
    if (!table.columns[position].generated_value) positions.push_back(position);
  }
  return positions;
}

// Returns the parameters of prepare_copy_from() for `rows`.
Row decode_supplied_values(const Table& table, const RowPage& rows) {
  Row values;
  values.reserve(rows.size() * table.columns.size());
  for (std::string_view unread = rows.get_bytes(); !unread.empty();) {
    consume_varint(unread);
    for (const Column& column : table.columns)
      column.generated_value ? skip_value(unread) : consume_value(unread, values.emplace_back());
  }
  return values;
}

Error make_changed_source_error(const Table& target, const Table& source) {
  return make_load_conflict_error(
      target,
      fmt::format(R"(Table "{}" was changed meanwhile, or one of its sites has a new leader.)",
                  source.name));
}

class AbandonedLoad final : public Job {
 public:
  AbandonedLoad(LeaderJobContext& context, const SystemObjects& system_objects)
      : context_(context), system_objects_(system_objects) {}

  Task<> run(JobSteps&) override {
    throw JobFailure{Error(error_code::serialization_failure, "the load has lost its client")};
  }

  Task<> roll_back(JobSteps& steps) override {
    return roll_back_pending_change(context_, system_objects_, steps);
  }

 private:
  LeaderJobContext& context_;
  const SystemObjects& system_objects_;
};

}  // namespace

Error make_load_conflict_error(const Table& target, std::string_view reason) {
  Error error(error_code::serialization_failure,
              fmt::format(R"(could not publish the rows loaded into table "{}")", target.name));
  error.detail = reason;
  return error;
}

StagedLoad::StagedLoad(std::unique_ptr<LeaderJobContext> context,
                       const SystemObjects& system_objects, StagedInsert insert,
                       JobDefinition definition, proto::Precedence precedence)
    : context_(std::move(context)),
      system_objects_(system_objects),
      insert_(std::move(insert)),
      definition_(complete_load_definition(*context_, std::move(definition))),
      precedence_(precedence),
      staging_(define_staging_table(*insert_.target, definition_.id, context_->get_environment())),
      driver_(*context_, *this, definition_.id, JobDriver::Role::leader) {}

Task<> StagedLoad::run_job(std::shared_ptr<StagedLoad> load) {
  const std::shared_ptr<StagedLoad> self = std::move(load);  // A parameter outlives the body.
  try {
    std::function<Task<>()> creation = [&self] { return self->create_job(); };
    co_await self->retry_attempts(std::move(creation));
  } catch (const Error& error) {
    // If the job exists after all, the leader rolls it back.
    co_return self->fail_load(error);
  }
  self->wake_statement();
  const JobDriver::Outcome outcome = co_await self->driver_.drive_job();
  if (outcome == JobDriver::Outcome::failed) self->fail_load(self->driver_.get_error());
  self->fail_load(make_load_conflict_error(*self->insert_.target, "The load has lost its job."));
}

Task<> StagedLoad::create_job() {
  const std::unique_ptr<JobTransaction> transaction = context_->begin_transaction();
  transaction->raise_priority();
  const SiteMap sites = co_await context_->read_site_map();
  co_await transaction->run_operation(sites.get_schema_lock_site(),
                                      make_schema_lock_operation(precedence_));
  const Catalog stored = co_await context_->read_home_catalog();
  if (std::ranges::count(stored.list_database_ids(), staging_.database_id) == 0)
    throw Error(error_code::invalid_catalog_name, "the database of this session was dropped");
  auto catalog = std::make_shared<const Catalog>(stored.select_database(staging_.database_id));
  // An earlier attempt may have had an unknown outcome.
  if (catalog->find_table_by_id(staging_.id) == nullptr) {
    definition_.recovery_epoch = co_await read_recovery_epoch(*context_, definition_.site);
    transaction->set_transaction_catalog(catalog);
    const ParsedStatement parsed = parse_stored_text("NULL");
    const PrepareEnvironment environment{catalog, &system_objects_};
    SchemaContext schema(*transaction, parsed, environment);
    CatalogChange change{.version = catalog->make_next_version(schema.draw_id())};
    change.put_table(staging_);
    update_entry_tables(schema, change);
    validate_catalog_change(*catalog, change);
    catalog->check_size(change);
    add_history_row(*catalog, change);
    const proto::Operation operation = make_catalog_change_operation(*catalog, change);
    SiteOperations operations;
    for (const SiteId site : transaction->get_site_map().get_catalog_sites())
      operations.push_back({site, operation});
    operations.push_back({definition_.site, driver_.make_creation_operation(definition_)});
    job_record_ = driver_.get_record();
    co_await transaction->run_operations(std::move(operations), Continuation::more_rounds);
    co_await transaction->commit_writes();
    catalog = std::make_shared<const Catalog>(catalog->apply_change(change));
  }
  catalog_ = reveal_staging_table(*catalog, staging_);
}

Task<> StagedLoad::run(JobSteps& steps) {
  while (!error_) {
    co_await context_->sleep_for(load_heartbeat_interval);
    if (!error_) co_await steps.commit_step(SiteOperations(), JobCheckpoint());
  }
  throw JobFailure{*error_};
}

Task<> StagedLoad::roll_back(JobSteps& steps) {
  fail_load(driver_.get_error());
  return roll_back_pending_change(*context_, system_objects_, steps);
}

void StagedLoad::fail_load(Error error) {
  if (!error_) error_ = std::move(error);
  wake_statement();
}

void StagedLoad::end_load(Error reason) {
  wake_statement_.reset();
  fail_load(std::move(reason));
  tasks_.clear();
}

Task<> StagedLoad::wait_for_start() {
  std::function<bool()> has_job = [this] { return catalog_ != nullptr; };
  co_await wait_until(std::move(has_job));
  prepare_insert();
  for (const std::shared_ptr<const Table>& source : insert_.sources) {
    TableWatch watch{.table = source};
    co_await start_watch(watch);
    source_watches_.push_back(std::move(watch));
  }
  tasks_.emplace_back(renew_watches()).start();
}

void StagedLoad::prepare_insert() {
  const Table& table = *catalog_->find_table_by_id(staging_.id);
  const ParsedStatement parsed =
      parse_query(fmt::format("COPY public.{} ({}) FROM STDIN", table.name,
                              format_column_names(table, list_supplied_columns(table))))
          .front();
  insert_plan_ = prepare_copy_from(
      *parsed.node->copy_stmt, parsed,
      {.catalog = catalog_, .system_objects = &system_objects_, .is_nested = true});
}

std::uint32_t StagedLoad::get_chunk_row_count() const {
  return std::max(
      limit_chunk_rows(definition_.step_row_count, std::span(staging_.indexes).subspan(1)), 1U);
}

Task<> StagedLoad::add_chunk(RowPage rows) {
  const std::size_t row_count = rows.size();
  row_count_ += row_count;
  byte_count_ += rows.get_bytes().size();
  return start_chunk(row_count, [this, number = chunk_count_++,
                                 shared = std::make_shared<const RowPage>(std::move(rows))] {
    return insert_chunk(number, shared);
  });
}

// The marker tells an attempt that has committed with an unknown outcome from duplicate rows.
Task<> StagedLoad::insert_chunk(std::uint64_t chunk_number, std::shared_ptr<const RowPage> rows) {
  const std::unique_ptr<JobTransaction> transaction = context_->begin_transaction();
  transaction->set_transaction_catalog(catalog_);
  const auto values = std::make_shared<Row>();
  std::function<void()> decoding = [values, rows, table = catalog_->find_table_by_id(staging_.id)] {
    *values = decode_supplied_values(*table, *rows);
  };
  co_await transaction->run_on_worker(std::move(decoding));
  const std::string marker_key = make_chunk_marker_key(definition_.id, chunk_number);
  SiteOperations operations;
  operations.push_back({definition_.site, make_get_operation(marker_key)});
  operations.push_back({definition_.site, make_put_operation({{marker_key, "1"}})});
  const OperationResults results =
      co_await transaction->run_operations(std::move(operations), Continuation::more_rounds);
  if (!results.front().data().empty()) co_return;
  Task<StatementResult> insert = insert_plan_->execute(*transaction, std::move(*values));
  co_await insert;
  co_await transaction->commit_writes();
}

Task<OperationResults> StagedLoad::read_sources(SiteOperations operations) {
  OperationResults results;
  const std::function<Task<>()> attempt = [&]() -> Task<> {
    const std::unique_ptr<JobTransaction> transaction = context_->begin_transaction();
    transaction->use_snapshot();
    Task<OperationResults> read =
        transaction->run_operations(operations, Continuation::more_rounds);
    results = co_await read;
  };
  co_await retry_attempts(attempt);
  co_return results;
}

Task<> StagedLoad::complete_rows() {
  const std::function<bool()> is_idle = [this] { return running_chunk_count_ == 0; };
  co_await wait_until(is_idle);
  if (!are_parents_checked_) co_await check_foreign_keys();
  are_parents_checked_ = true;
}

// A key that a chunk has found stays in its parent while that watch is intact.
Task<> StagedLoad::check_foreign_keys() {
  parent_watches_.clear();
  if (insert_.target->foreign_keys.empty()) co_return;
  std::shared_ptr<const Catalog> catalog;
  std::function<Task<>()> read_catalog = [&]() -> Task<> {
    const Catalog stored = co_await context_->read_home_catalog();
    catalog = reveal_staging_table(stored, staging_);
  };
  co_await retry_attempts(read_catalog);
  for (ForeignKey key : insert_.target->foreign_keys) {
    if (key.parent_id == insert_.target->id) key.parent_id = staging_.id;
    TableWatch watch{.table = catalog->find_table_by_id(key.parent_id),
                     .key_columns = key.parent_columns};
    if (!watch.table) throw make_load_conflict_error(*insert_.target, "Its parent was dropped.");
    if (key.parent_id != staging_.id) {
      co_await start_watch(watch);
      parent_watches_.push_back(std::move(watch));
    }
    SpanList spans = get_row_spans(staging_, get_site_map());
    if (staging_.is_replicated)
      std::erase_if(spans, [&](const SiteSpan& span) { return span.site != definition_.site; });
    for (; !spans.empty(); spans.erase(spans.begin())) {
      const SiteSpan span = spans.front();
      std::function<Task<>()> attempt = [this, catalog, key, span] {
        return check_parents(catalog, key, span);
      };
      std::function<Task<>()> split = [&]() -> Task<> {
        const SpanList parts =
            co_await split_span(*context_, span, definition_.step_row_count, max_site_chunk_count);
        spans.insert(spans.end(), parts.begin(), parts.end());
      };
      Task<> work = span.is_chunk ? start_chunk(definition_.step_row_count, std::move(attempt))
                                  : retry_attempts(std::move(split));
      co_await work;
    }
  }
  const std::function<bool()> is_idle = [this] { return running_chunk_count_ == 0; };
  co_await wait_until(is_idle);
}

Task<> StagedLoad::check_parents(std::shared_ptr<const Catalog> catalog, ForeignKey key,
                                 SiteSpan chunk) {
  const std::unique_ptr<JobTransaction> transaction = context_->begin_transaction();
  const Table& child = *catalog->find_table_by_id(staging_.id);
  Task<> search =
      check_chunk_parents(*transaction, catalog, child, key, format_chunk_condition(child, chunk));
  co_await search;
  co_await transaction->commit_writes();
}

SiteOperations StagedLoad::make_watch_operations(WatchAction action,
                                                 const TableWatch& watch) const {
  SiteOperations operations;
  for (const SiteSpan& span : get_row_spans(*watch.table, get_site_map()))
    operations.push_back({span.site, make_watch_operation(action, watch)});
  return operations;
}

// Each site has its own transaction, so no writer waits for a round trip.
Task<> StagedLoad::start_watch(TableWatch& watch) {
  const std::function<Task<>()> attempt = [&]() -> Task<> {
    watch.id = context_->get_environment().draw_random_bits();
    std::vector<SiteOperations> rounds;
    for (SiteOperation& operation : make_watch_operations(WatchAction::start, watch))
      rounds.emplace_back().push_back(std::move(operation));
    const RoundResults results = co_await context_->run_transactions(std::move(rounds));
    for (const Result<OperationResults>& result : results) {
      if (!result.has_value()) throw result.error();
    }
  };
  co_await retry_attempts(attempt);
}

Task<bool> StagedLoad::renew_watch(TableWatch watch) {
  const OperationResults results =
      co_await context_->run_transaction(make_watch_operations(WatchAction::renew, watch));
  co_return std::ranges::all_of(results, is_watch_intact);
}

Task<> StagedLoad::check_sources() {
  for (const TableWatch& watch : source_watches_) {
    const bool is_intact = co_await renew_watch(watch);
    if (is_intact) continue;
    Error error = make_changed_source_error(*insert_.target, *watch.table);
    fail_load(error);
    throw std::move(error);
  }
}

Task<> StagedLoad::renew_watches() {
  while (!error_) {
    co_await context_->sleep_for(watch_renewal_interval);
    try {
      co_await check_sources();
      const std::vector<TableWatch> watches = parent_watches_;
      for (const TableWatch& watch : watches) co_await renew_watch(watch);
    } catch (const Error&) {
      continue;  // The publication reports a watch that has expired.
    }
  }
}

Task<> StagedLoad::validate_watches(RoundRunner& runner, const Catalog& catalog) {
  std::vector<TableWatch> watches = source_watches_;
  watches.insert(watches.end(), parent_watches_.begin(), parent_watches_.end());
  SiteOperations operations;
  std::vector<const TableWatch*> operation_watches;
  const auto report_change = [&](const TableWatch& watch) {
    Error error = make_changed_source_error(*insert_.target, *watch.table);
    if (watch.key_columns.empty()) fail_load(error);
    are_parents_checked_ = false;
    throw std::move(error);
  };
  for (const TableWatch& watch : watches) {
    const std::shared_ptr<const Table> table = catalog.find_table_by_id(watch.table->id);
    if (!table || table->get_primary_key().key_space != watch.table->get_primary_key().key_space ||
        table->fixed_site != watch.table->fixed_site ||
        (watch.key_columns.empty() && !has_same_definition(*table, *watch.table))) {
      report_change(watch);
    }
    std::ranges::move(make_watch_operations(WatchAction::validate, watch),
                      std::back_inserter(operations));
    operation_watches.resize(operations.size(), &watch);
  }
  if (operations.empty()) co_return;
  const OperationResults results =
      co_await runner.run_operations(std::move(operations), Continuation::more_rounds);
  for (std::size_t index = 0; index < results.size(); ++index) {
    if (!is_watch_intact(results[index])) report_change(*operation_watches[index]);
  }
}

SiteOperation StagedLoad::make_success_operation() const {
  return {definition_.site, make_job_success_operation(definition_.id, job_record_,
                                                       context_->read_clock(), row_count_)};
}

Task<> StagedLoad::retry_attempts(std::function<Task<>()> attempt) {
  std::uint64_t seen_success_count = success_count_;
  for (std::uint32_t failure_count = 1;; ++failure_count) {
    if (error_) throw Error(*error_);
    try {
      co_await attempt();
      ++success_count_;
      co_return;
    } catch (Error& error) {
      restore_target_name(staging_, error);
      if (!is_transient_failure(error)) throw;
      // Another chunk has made progress, and may have had the locks.
      if (std::exchange(seen_success_count, success_count_) != success_count_) failure_count = 1;
      if (failure_count == JobDriver::max_statement_failure_count) {
        throw error.code == error_code::stale_catalog
            ? make_load_conflict_error(*insert_.target, "A table that it uses was changed.")
            : make_stalled_job_error(error);
      }
    }
    co_await context_->sleep_for(get_job_backoff(failure_count));
  }
}

Task<> StagedLoad::start_chunk(std::size_t row_count, std::function<Task<>()> attempt) {
  std::function<bool()> has_room = [this] {
    const bool is_busy = context_->estimate_commit_rate() >= busy_commit_rate;
    return running_chunk_count_ < max_running_chunk_count &&
           running_row_count_ < std::size_t{definition_.step_row_count} *
                                    (is_busy ? max_busy_step_count : max_running_step_count);
  };
  co_await wait_until(std::move(has_room));
  if (context_->estimate_commit_rate() >= busy_commit_rate) {
    const Duration interval = static_cast<std::int64_t>(row_count) * busy_time_per_row;
    const Duration delay =
        interval - std::max(Duration(context_->read_clock() - last_chunk_time_), 0us);
    if (delay > 0s) co_await context_->sleep_for(std::min(delay, interval));
  }
  last_chunk_time_ = context_->read_clock();
  tasks_.remove_if([](const Task<>& task) { return task.is_done(); });
  tasks_.emplace_back(run_chunk(row_count, std::move(attempt))).start();
}

Task<> StagedLoad::run_chunk(std::size_t row_count, std::function<Task<>()> attempt) {
  ++running_chunk_count_;
  running_row_count_ += row_count;
  try {
    co_await retry_attempts(std::move(attempt));
  } catch (const Error& error) {
    fail_load(error);
  }
  --running_chunk_count_;
  running_row_count_ -= row_count;
  wake_statement();
}

Task<> StagedLoad::wait_until(std::function<bool()> condition) {
  while (!error_ && !condition()) {
    const Future<bool> changed;
    wake_statement_ = changed.get_resolver();
    co_await changed;
    // The statement may destroy the task that has woken it, so it must leave that task's stack.
    co_await context_->sleep_for(0s);
  }
  if (error_) throw Error(*error_);
}

void StagedLoad::wake_statement() {
  if (const auto wake = std::exchange(wake_statement_, std::nullopt)) (*wake)(true);
}

JobType make_staged_load_type(LeaderJobContext& context, const SystemObjects& system_objects) {
  return {.kind = JobKind::staged_load, .create_job = [&]() -> std::unique_ptr<Job> {
            return std::make_unique<AbandonedLoad>(context, system_objects);
          }};
}

}  // namespace interlock::sql
