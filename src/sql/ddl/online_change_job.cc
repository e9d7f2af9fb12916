#include "sql/ddl/online_change_job.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <utility>
#include <vector>

#include "base/serialization.h"
#include "proto/online_change.pb.h"
#include "sql/catalog/catalog_history.h"
#include "sql/catalog/change_validation.h"
#include "sql/catalog/databases.h"
#include "sql/ddl/index_build.h"
#include "sql/ddl/job_chunks.h"
#include "sql/ddl/online_passes.h"
#include "sql/ddl/online_plan.h"
#include "sql/ddl/schema_statement.h"
#include "sql/execute/advisory_lock.h"
#include "sql/execute/raw_operations.h"
#include "sql/jobs/job_scope.h"
#include "sql/jobs/job_store.h"
#include "sql/types/row_encoding.h"

namespace interlock::sql {
namespace {

constexpr double max_fraction = 0.99;  // Of a running job. The estimate of rows may be too low.
constexpr Duration switch_poll_interval = 500ms;
constexpr Duration mirror_poll_interval = 200ms;
// The switch does not wait for a site whose mirrors have copied nothing for this long.
constexpr Duration mirror_progress_timeout = 30s;

[[noreturn]] void fail_online_change(std::string message) {
  throw JobFailure{Error(error_code::object_not_in_prerequisite_state, std::move(message))};
}

Table set_shadow_mirrored(Table table, bool is_mirrored) {
  PendingChange pending = *table.pending;
  if (pending.shadow) pending.shadow->table.is_mirrored = is_mirrored;
  table.pending = std::make_shared<const PendingChange>(std::move(pending));
  return table;
}

// The parts of a table that its pending change has added.
std::string encode_pending_parts(const Table& table) {
  return encode_table(set_shadow_mirrored(
      {.indexes = table.indexes, .foreign_keys = table.foreign_keys, .pending = table.pending},
      false));
}

struct MirrorProgress {
  bool is_ready = true;
  std::string copied_bytes;  // Of each source.
};

// `mirrors` has a site's rows of interlock_mirrors. A site that has no row keeps no mirrors.
MirrorProgress get_mirror_progress(const proto::TextTable& mirrors, std::string_view table_name) {
  constexpr int name_column = 1;
  constexpr int ready_column = 3;
  constexpr int copied_bytes_column = 6;
  MirrorProgress progress;
  for (const proto::TextRow& row : mirrors.rows()) {
    if (row.values(name_column) != table_name) continue;
    progress.is_ready = progress.is_ready && row.values(ready_column) == "t";
    progress.copied_bytes += row.values(copied_bytes_column) + ',';
  }
  // It has yet to apply the change that mirrors the table.
  if (progress.copied_bytes.empty()) progress.is_ready = mirrors.rows().empty();
  return progress;
}

// Returns the indexes in which the local pass locks each entry.
std::vector<Index> list_filled_indexes(const Table& table) {
  std::vector<Index> indexes(table.indexes.begin() + table.pending->index_count,
                             table.indexes.end());
  if (const ShadowTable* shadow = find_shadow_table(table, /*moves_rows=*/false)) {
    const std::vector<Index>& rebuilt = shadow->table.indexes;
    indexes.insert(indexes.end(), rebuilt.begin() + (shadow->key_map == KeySpace{} ? 1 : 0),
                   rebuilt.end());
  }
  return indexes;
}

class OnlineChangeJob final : public Job {
 public:
  OnlineChangeJob(LeaderJobContext& context, const SystemObjects& system_objects)
      : context_(context), system_objects_(system_objects) {}

  Task<> run(JobSteps& steps) override {
    if (!parse_message(steps.get_progress(), job_)) throw_malformed_encoding();
    if (job_.statement().text().empty()) fail_online_change("its site has lost the job");
    co_await load_existing_table(steps);
    const std::vector<OnlinePass> passes = list_online_passes(*table_);
    while (!job_.spans().empty() || job_.started_pass_count() < passes.size()) {
      if (job_.spans().empty()) start_pass(passes[job_.started_pass_count()]);
      const OnlinePass pass = passes.at(job_.started_pass_count() - 1);
      PassRunner runner(context_, *catalog_, table_, pass,
                        make_job_environment(context_, job_.statement()));
      while (!job_.spans().empty()) co_await run_step(steps, runner, pass, passes.size());
    }
    if (table_->is_mirrored && table_->pending->shadow) {
      if (!table_->pending->shadow->table.is_mirrored) co_await mirror_shadow_table(steps);
      const SiteSet sites = context_.get_site_map(*catalog_).get_catalog_sites();
      for (const SiteId site : sites) co_await wait_for_mirrors(steps, site);
    }
    while (true) {
      co_await wait_for_table_leases(steps);
      const bool has_switched = co_await try_switch_table(steps);
      if (has_switched) co_return;
      co_await commit_waiting_step(steps, SiteOperations());
      co_await context_.sleep_for(switch_poll_interval);
    }
  }

  Task<> roll_back(JobSteps& steps) override {
    const std::shared_ptr<void> schema_lock = co_await context_.share_schema_lock();
    co_await load_table(steps);
    if (table_ == nullptr) co_return co_await steps.commit_last_step(SiteOperations());
    const std::unique_ptr<JobTransaction> transaction =
        begin_schema_transaction(context_.get_environment());
    const ParsedStatement parsed = parse_stored_text("NULL");
    const PrepareEnvironment environment{catalog_, &system_objects_};
    SchemaContext schema(*transaction, parsed, environment);
    Task<> commit =
        steps.commit_last_step(make_change_operations(make_rollback_change(schema, *table_)));
    co_await commit;
  }

 private:
  Task<> load_table(JobSteps& steps) {
    Catalog catalog = co_await context_.read_home_catalog();
    // Another schema change has failed the step, which is no reason to give up.
    if (catalog_ && catalog.get_version() != catalog_->get_version()) steps.reset_failure_count();
    table_ = find_changing_table(catalog, steps.get_job_id());
    catalog_ = std::make_shared<const Catalog>(table_ ? catalog.select_database(table_->database_id)
                                                      : std::move(catalog));
  }

  Task<> load_existing_table(JobSteps& steps) {
    co_await load_table(steps);
    if (table_ == nullptr) fail_online_change("the table was dropped while it was being changed");
  }

  void start_pass(OnlinePass pass) {
    SpanList spans = get_row_spans(*table_, context_.get_site_map(*catalog_));
    // A query reads the local copy.
    if (table_->is_replicated && pass.kind != OnlinePass::Kind::local)
      std::erase_if(spans, [&](const auto& span) { return span.site != context_.get_home_site(); });
    store_spans(spans);
    job_.set_started_pass_count(job_.started_pass_count() + 1);
    job_.set_visited_chunk_count(0);
  }

  void store_spans(const SpanList& spans) {
    job_.clear_spans();
    for (const SiteSpan& span : spans) encode_span(span, *job_.add_spans());
  }

  Task<SpanList> run_chunk(JobSteps& steps, PassRunner& runner, SiteSpan chunk,
                           std::uint64_t earlier_row_count) {
    co_await steps.delay_chunk(earlier_row_count);
    std::vector<KeySpan> remainders;
    std::optional<Error> failure;
    try {
      remainders = co_await runner.run_chunk(chunk);
    } catch (const Error& error) {
      failure = error;
    }
    if (failure) {
      const bool is_divisible = co_await shrink_chunk(context_, sizer_, chunk, *failure);
      if (!is_divisible) throw *failure;
      chunk.is_chunk = false;
      co_return SpanList{std::move(chunk)};
    }
    sizer_.record_success(/*round_count=*/1);
    job_.set_visited_chunk_count(job_.visited_chunk_count() + 1);
    SpanList parts;
    for (KeySpan& span : remainders) parts.push_back({chunk.site, std::move(span), true});
    co_return parts;
  }

  // Runs the first chunks of each site, and meanwhile splits off those of the next step.
  Task<> run_step(JobSteps& steps, PassRunner& runner, OnlinePass pass, std::size_t pass_count) {
    std::map<SiteId, SpanList> spans_by_site;
    for (const proto::IndexJob::Span& span : job_.spans())
      spans_by_site[span.site()].push_back(decode_span(span));
    std::size_t chunk_count = pass.kind == OnlinePass::Kind::local
                                  ? max_site_chunk_count
                                  : get_query_chunk_count(spans_by_site.size());
    std::uint32_t row_count = sizer_.limit_row_count(steps.get_step_row_count());
    if (pass.kind == OnlinePass::Kind::local)
      row_count = limit_chunk_rows(row_count, list_filled_indexes(*table_));
    if (pass.kind == OnlinePass::Kind::global_key || pass.kind == OnlinePass::Kind::moved_rows) {
      chunk_count *= std::max(row_count / max_point_insert_count / 2, 1U);
      row_count = std::min(row_count, max_point_insert_count);
    }
    std::vector<std::pair<SiteSpan, Task<SpanList>>> work;  // A span without a task waits.
    for (const auto& [site, spans] : spans_by_site) {
      for (std::size_t index = 0; index < spans.size(); ++index) {
        Task<SpanList> task;
        if (spans[index].is_chunk && index < chunk_count)
          task = run_chunk(steps, runner, spans[index], index * row_count);
        if (!spans[index].is_chunk && index < 2 * chunk_count)
          task = split_span(context_, spans[index], row_count, chunk_count);
        if (task) task.start();
        work.emplace_back(spans[index], std::move(task));
      }
    }

    SpanList remainders;
    std::optional<Error> failure;
    bool has_advanced = false;
    for (auto& [span, task] : work) {
      SpanList parts = {span};
      try {
        if (task) parts = co_await StartedTask<SpanList>{task};
        has_advanced = has_advanced || task;
      } catch (const Error& error) {
        if (!failure || is_transient_failure(*failure)) failure = error;
      }
      remainders.insert(remainders.end(), parts.begin(), parts.end());
    }
    store_spans(remainders);
    JobCheckpoint checkpoint{serialize_message(job_), estimate_fraction(row_count, pass_count),
                             /*is_heartbeat=*/!has_advanced};
    co_await steps.commit_step(SiteOperations(), std::move(checkpoint));
    if (failure) throw *failure;
  }

  double estimate_fraction(std::uint32_t chunk_row_count, std::size_t pass_count) {
    const double row_count = context_.estimate_row_count(*table_);
    const auto visited_row_count =
        static_cast<double>(job_.visited_chunk_count() * chunk_row_count);
    const double fraction = row_count == 0 ? 0 : visited_row_count / row_count;
    return (job_.started_pass_count() - 1 + std::min(fraction, max_fraction)) /
           static_cast<double>(pass_count);
  }

  Task<> commit_waiting_step(JobSteps& steps, SiteOperations operations) {
    JobCheckpoint checkpoint{serialize_message(job_), max_fraction};
    co_await steps.commit_step(std::move(operations), std::move(checkpoint));
  }

  // Without mirrors after the switch, each remote statement would hold its locks for another round
  // trip. They start only now, because a copy costs them much less than the chunks' writes would.
  Task<> mirror_shadow_table(JobSteps& steps) {
    const std::shared_ptr<void> schema_lock = co_await context_.share_schema_lock();
    co_await load_existing_table(steps);
    // Statements lock the version's row, so this change neither waits for them nor delays them.
    CatalogChange change;
    change.writes[make_table_key(table_->id)] = encode_table(set_shadow_mirrored(*table_, true));
    Task<> commit = commit_waiting_step(steps, make_change_operations(std::move(change)));
    co_await commit;
  }

  Task<> wait_for_mirrors(JobSteps& steps, SiteId site) {
    const std::string name = format_cluster_name(
        table_->database_id, make_shadow_name(table_->pending->shadow->table.id, false));
    proto::SiteCall call;
    call.set_site(site);
    call.set_name("interlock_mirrors");
    std::string copied_bytes;
    std::int64_t progress_time = context_.read_clock();
    while (Duration(context_.read_clock() - progress_time) < mirror_progress_timeout) {
      Task<proto::TextTable> answer = context_.call_site(call);
      const proto::TextTable mirrors = co_await answer;
      const MirrorProgress progress = get_mirror_progress(mirrors, name);
      if (progress.is_ready) co_return;
      if (std::exchange(copied_bytes, progress.copied_bytes) != progress.copied_bytes)
        progress_time = context_.read_clock();
      co_await commit_waiting_step(steps, SiteOperations());
      co_await context_.sleep_for(mirror_poll_interval);
      co_await load_existing_table(steps);
    }
  }

  SiteOperations make_lease_operations(AdvisoryLockRequest::Action action) const {
    SiteOperations operations;
    for (const SiteId site : context_.get_site_map(*catalog_).get_catalog_sites())
      operations.push_back({site, make_table_lease_operation(action, table_->id, 0)});
    return operations;
  }

  // A dump that has locked the table must not end the job.
  Task<> wait_for_table_leases(JobSteps& steps) {
    const auto has_holder = [](const proto::OperationResult& result) {
      return decode_advisory_lock_result(result).blocker_count != 0;
    };
    while (true) {
      const OperationResults results = co_await context_.run_transaction(
          make_lease_operations(AdvisoryLockRequest::Action::inspect));
      if (std::ranges::none_of(results, has_holder)) co_return;
      co_await commit_waiting_step(steps, SiteOperations());
      co_await context_.sleep_for(switch_poll_interval);
    }
  }

  // Returns false if the switch would alter a table that another job is changing.
  Task<bool> try_switch_table(JobSteps& steps) {
    const std::shared_ptr<void> schema_lock = co_await context_.share_schema_lock();
    co_await load_existing_table(steps);
    Environment environment = make_job_environment(context_, job_.statement());
    const std::unique_ptr<JobTransaction> transaction = begin_schema_transaction(environment);
    std::optional<CatalogChange> change = plan_switch(*transaction, steps.get_job_id());
    if (!change) co_return false;
    Task<> commit = steps.commit_last_step(make_change_operations(
        std::move(*change), make_lease_operations(AdvisoryLockRequest::Action::exclude)));
    co_await commit;
    co_return true;
  }

  // Plans the statement again, on the present catalog. So every change that has committed since the
  // start counts as earlier, such as a new view or a REVOKE. The rows are prepared for the result
  // only if it has the same pending change. Returns nullopt if it would alter a busy table.
  std::optional<CatalogChange> plan_switch(JobTransaction& transaction, JobId job_id) {
    const proto::JobStatement& statement = job_.statement();
    CatalogChange removal{.version = catalog_->get_version()};
    removal.put_table(remove_pending_change(*table_));
    const ParsedStatement parsed = parse_query(statement.text()).front();
    const PrepareEnvironment environment = restore_job_scope(
        context_, system_objects_, std::make_shared<const Catalog>(catalog_->apply_change(removal)),
        statement);
    SchemaContext schema(transaction, parsed, environment);
    std::optional<TableEdit> edit;
    schema.start_replay({statement.drawn_ids().begin(), statement.drawn_ids().end()},
                        [&](TableEdit&& result) { edit = std::move(result); });
    // A statement that suspends needs more than its edit of the table.
    Task<> execution = execute_schema_statement(schema);
    execution.start();
    if (execution.is_done()) execution.take_result();
    std::optional<OnlinePlan> plan;
    if (edit && edit->table.id == table_->id) plan = plan_online_change(schema, *edit, job_id);
    if (!plan || encode_pending_parts(plan->pending_table) != encode_pending_parts(*table_))
      fail_online_change("another schema change has altered the meaning of the statement");
    schema.end_replay();
    CatalogChange change = make_switch_change(schema, *plan);
    if (schema.complete_change(change) != nullptr) return std::nullopt;
    return change;
  }

  std::unique_ptr<JobTransaction> begin_schema_transaction(Environment& environment) {
    std::unique_ptr<JobTransaction> transaction = context_.begin_transaction_in(environment);
    transaction->set_transaction_catalog(catalog_);
    return transaction;
  }

  // Appends them to `operations`.
  SiteOperations make_change_operations(CatalogChange change, SiteOperations operations = {}) {
    validate_catalog_change(*catalog_, change, table_->pending->job_id);
    change.version = catalog_->make_next_version(context_.get_environment().draw_random_bits());
    add_history_row(*catalog_, change);
    const proto::Operation operation = make_catalog_change_operation(*catalog_, change);
    for (const SiteId site : context_.get_site_map(*catalog_).get_catalog_sites())
      operations.push_back({site, operation});
    return operations;
  }

  LeaderJobContext& context_;
  const SystemObjects& system_objects_;
  proto::OnlineChangeJob job_;
  BatchSizer sizer_;
  std::shared_ptr<const Catalog> catalog_;
  std::shared_ptr<const Table> table_;  // In `catalog_`. Null once its pending change is gone.
};

Task<std::vector<JobDefinition>> list_missing_online_changes(JobContext& context) {
  const Catalog catalog = co_await context.read_home_catalog();
  std::vector<JobDefinition> definitions;
  for (const auto& table : catalog.list_cluster_tables()) {
    if (!table->pending) continue;
    std::optional<JobDefinition> definition = co_await find_missing_online_change(context, *table);
    if (definition) definitions.push_back(std::move(*definition));
  }
  co_return definitions;
}

}  // namespace

JobType make_online_change_type(LeaderJobContext& context, const SystemObjects& system_objects) {
  return {.kind = JobKind::online_change,
          .create_job = [&]() -> std::unique_ptr<Job> {
            return std::make_unique<OnlineChangeJob>(context, system_objects);
          },
          .list_required_jobs = [&context] { return list_missing_online_changes(context); }};
}

Task<> roll_back_pending_change(LeaderJobContext& context, const SystemObjects& system_objects,
                                JobSteps& steps) {
  OnlineChangeJob job(context, system_objects);
  co_await job.roll_back(steps);
}

std::shared_ptr<const Table> find_changing_table(const Catalog& catalog, JobId id) {
  for (const auto& table : catalog.list_cluster_tables()) {
    if (table->pending && table->pending->job_id == id) return table;
  }
  return nullptr;
}

Task<std::optional<JobDefinition>> find_missing_online_change(JobContext& context,
                                                              const Table& table) {
  const std::optional<SiteId> site =
      co_await find_adopting_site(context, table, table.pending->job_id);
  if (!site) co_return std::nullopt;
  co_return JobDefinition{
      .id = table.pending->job_id,
      .kind = JobKind::online_change,
      .site = *site,
      .description = fmt::format(R"(undo a lost change of table "{}")",
                                 table.is_internal() ? table.indexed_table_name : table.name)};
}

}  // namespace interlock::sql
