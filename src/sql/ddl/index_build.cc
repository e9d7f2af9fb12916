#include "sql/ddl/index_build.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "base/serialization.h"
#include "sql/catalog/catalog_history.h"
#include "sql/catalog/keys.h"
#include "sql/catalog/objects.h"
#include "sql/catalog/pending_change.h"
#include "sql/ddl/job_chunks.h"
#include "sql/ddl/online_change_job.h"
#include "sql/execute/raw_operations.h"
#include "sql/jobs/job_store.h"
#include "sql/types/row_encoding.h"

namespace interlock::sql {
namespace {

// A chunk takes a site's replica thread about 8 ms, so more would delay other transactions.
constexpr std::int64_t concurrent_chunk_count = 8;

void append_spans(proto::IndexJob& job, std::span<const SiteSpan> spans) {
  for (const SiteSpan& span : spans) encode_span(span, *job.add_spans());
}

// The value of a marker is its id.
KeyValue make_marker_row(KeySpace index, std::uint64_t id) {
  return {get_backfill_marker_range(index).begin + encode_version(id), encode_version(id)};
}

// `items` are the spans or the markers of a job.
void erase_site_items(auto& items, SiteId site) {
  items.erase(std::remove_if(items.begin(), items.end(),
                             [&](const auto& item) { return item.site() == site; }),
              items.end());
}

proto::IndexJob make_initial_progress(const Table& table, const SiteMap& sites) {
  proto::IndexJob job;
  append_spans(job, get_row_spans(table, sites));
  return job;
}

Task<std::vector<JobDefinition>> list_missing_index_builds(JobContext& context) {
  const Catalog catalog = co_await context.read_home_catalog();
  std::vector<JobDefinition> definitions;
  for (const auto& table : catalog.list_cluster_tables()) {
    for (const Index& index : table->indexes) {
      if (index.state != IndexState::building) continue;
      std::optional<JobDefinition> definition =
          co_await find_missing_index_build(context, *table, index.key_space);
      if (definition) definitions.push_back(std::move(*definition));
    }
  }
  co_return definitions;
}

}  // namespace

IndexBuild::IndexBuild(JobContext& context, std::optional<Catalog> catalog)
    : context_(context),
      is_catalog_current_(catalog.has_value()),
      catalog_(std::move(catalog).value_or(Catalog())) {}

Task<> IndexBuild::run(JobSteps& steps) {
  const bool is_first_attempt = is_catalog_current_;
  std::shared_ptr<void> schema_lock = co_await lock_if_outdated();
  const Index* index = co_await load_state(steps);
  if (index == nullptr) {
    throw JobFailure{
        Error(error_code::object_not_in_prerequisite_state,
              "the index was dropped, or its table truncated, while it was being built")};
  }
  if (index->state == IndexState::ready) co_return co_await steps.commit_success();
  // Release 0.3.1 records a rollback only here.
  if (job_.is_rolling_back())
    throw JobFailure{Error(error_code::object_not_in_prerequisite_state, "its statement failed")};
  if (!is_first_attempt) co_await restart_sites_without_markers();
  if (!job_.spans().empty()) schema_lock.reset();
  if (!job_.is_validated()) co_await validate_rows(steps, *index);
  while (!job_.spans().empty()) co_await backfill_next_chunks(steps);
  co_await finish_build(steps, std::move(schema_lock));
}

Task<> IndexBuild::roll_back(JobSteps& steps) {
  std::shared_ptr<void> schema_lock = co_await lock_if_outdated();
  const Index* index = co_await load_state(steps);
  if (index == nullptr) co_return co_await steps.commit_last_step(SiteOperations());
  if (index->state == IndexState::ready) co_return co_await steps.commit_success();
  // This step needs only the home site, and keeps a leader of release 0.3.1 from publishing the
  // index. It is repeated after a failure, so that such a leader sees a live owner.
  const bool is_heartbeat = job_.is_rolling_back();
  job_.set_is_rolling_back(true);
  co_await commit_progress(steps, {}, is_heartbeat);
  co_await finish_build(steps, std::move(schema_lock));
}

Task<std::shared_ptr<void>> IndexBuild::lock_if_outdated() {
  if (!std::exchange(was_outdated_, false)) co_return nullptr;
  co_return co_await context_.share_schema_lock();
}

Task<const Index*> IndexBuild::load_state(JobSteps& steps) {
  key_space_ = static_cast<KeySpace>(steps.get_job_id());
  if (!std::exchange(is_catalog_current_, false)) {
    Catalog catalog = co_await context_.read_home_catalog();
    // Another schema change has failed the step, which is no reason to give up.
    if (catalog.get_version() != catalog_.get_version()) steps.reset_failure_count();
    catalog_ = std::move(catalog);
  }
  table_ = find_indexed_table(catalog_, key_space_);
  if (table_ == nullptr) co_return nullptr;
  if (steps.get_progress().empty()) {
    job_ = make_initial_progress(*table_, context_.get_site_map(catalog_));
  } else if (!parse_message(steps.get_progress(), job_)) {
    throw_malformed_encoding();
  }
  // A site that was removed by force has no rows to index.
  for (const SiteId site : SiteSet::from_count(max_site_count) -
                               context_.get_site_map(catalog_).get_table_sites(*table_)) {
    erase_site_items(*job_.mutable_spans(), site);
    erase_site_items(*job_.mutable_markers(), site);
  }
  context_.estimate_row_count(*table_);  // The sites answer during the first step.
  co_return &table_->indexes[find_index_position(*table_, key_space_)];
}

Task<> IndexBuild::restart_sites_without_markers() {
  SiteOperations reads;
  for (const proto::IndexJob::Marker& marker : job_.markers())
    reads.push_back(
        {marker.site(), make_get_operation(make_marker_row(key_space_, marker.id()).key)});
  if (reads.empty()) co_return;
  const OperationResults results = co_await context_.run_transaction(reads);
  std::set<SiteId> restarted_sites;
  for (std::size_t index = 0; index < reads.size(); ++index) {
    if (decode_scanned_rows(results[index]).empty()) restarted_sites.insert(reads[index].site);
  }
  for (const SiteSpan& span : get_row_spans(*table_, context_.get_site_map(catalog_))) {
    if (!restarted_sites.contains(span.site)) continue;
    erase_site_items(*job_.mutable_markers(), span.site);
    erase_site_items(*job_.mutable_spans(), span.site);
    append_spans(job_, {&span, 1});
  }
}

void IndexBuild::append_marker_checks(SiteId site, SiteOperations& operations) const {
  for (const proto::IndexJob::Marker& marker : job_.markers()) {
    if (marker.site() != site) continue;
    auto [key, value] = make_marker_row(key_space_, marker.id());
    operations.push_back({site, make_check_operation(std::move(key), std::move(value))});
  }
}

Task<> IndexBuild::validate_rows(JobSteps& steps, const Index& index) {
  for (const std::uint32_t column : index.columns) {
    if (!index.is_primary) break;
    const RowValidation validation = make_not_null_validation(*table_, column);
    // As a step, the scan locks the job, which keeps other drivers out for as long as it takes.
    const OperationResults results = co_await commit_progress(
        steps,
        build_validation_operations(table_, validation, context_.get_site_map(catalog_),
                                    context_.get_environment()),
        /*is_heartbeat=*/true);
    std::optional<Error> violation;
    try {
      check_validation_results(validation, results);
    } catch (const Error& error) {
      violation = error;
    }
    if (!violation) continue;
    job_.add_nullable_columns(column);  // The job of an adopted index does not list it.
    co_await commit_progress(steps);
    throw JobFailure{*violation};
  }
  job_.set_is_validated(true);
}

// Each transaction takes one span of each site. The last span of a site also yields the bounds of
// the next chunks.
Task<> IndexBuild::backfill_next_chunks(JobSteps& steps) {
  const Program program = make_backfill_program(table_, key_space_);
  std::vector<std::vector<SiteSpan>> round_spans;
  std::vector<SiteOperations> rounds;
  std::vector<SiteSpan> remainders;
  std::vector<std::size_t> span_counts(max_site_count + 1);  // By site.
  for (const proto::IndexJob::Span& encoded : job_.spans()) {
    const SiteSpan span = decode_span(encoded);
    const std::size_t index = span_counts.at(span.site)++;
    if (index >= concurrent_chunk_count) {
      remainders.push_back(span);
      continue;
    }
    if (index == rounds.size()) {
      rounds.emplace_back();
      round_spans.emplace_back();
    }
    Arguments arguments{.spans = {&span.span, 1}};
    if (!span.is_chunk) {
      arguments.series.last = concurrent_chunk_count - 1;
      arguments.limit =
          limit_chunk_rows(steps.get_step_row_count(),
                           {&table_->indexes[find_index_position(*table_, key_space_)], 1});
    }
    round_spans[index].push_back(span);
    rounds[index].push_back({span.site});
    program.build_operation(arguments, context_.get_environment(), rounds[index].back().operation);
  }
  const std::uint64_t first_marker_id = context_.get_environment().draw_random_bits();
  for (std::size_t index = 0; index < rounds.size(); ++index) {
    for (const SiteSpan& span : round_spans[index]) {
      append_marker_checks(span.site, rounds[index]);
      rounds[index].push_back(
          {span.site, make_put_operation({make_marker_row(key_space_, first_marker_id + index)})});
    }
  }

  const RoundResults results = co_await context_.run_transactions(std::move(rounds));
  std::optional<Error> failure;
  std::map<SiteId, std::vector<std::uint64_t>> marker_ids;
  for (std::size_t index = 0; index < results.size(); ++index) {
    const std::vector<SiteSpan>& spans = round_spans[index];
    if (results[index].has_value()) {
      append_remainders(spans, *results[index], remainders);
      for (const proto::OperationResult& result : std::span(*results[index]).first(spans.size()))
        job_.set_visited_row_count(job_.visited_row_count() + result.row_count());
      for (const SiteSpan& span : spans) {
        marker_ids[span.site].push_back(first_marker_id + index);
      }
      continue;
    }
    remainders.insert(remainders.end(), spans.begin(), spans.end());
    if (!failure || is_transient_failure(*failure)) failure = results[index].error();
  }
  job_.clear_spans();
  append_spans(job_, remainders);
  for (const auto& [site, ids] : marker_ids) {
    erase_site_items(*job_.mutable_markers(), site);
    for (const std::uint64_t id : ids) {
      proto::IndexJob::Marker& marker = *job_.add_markers();
      marker.set_site(site);
      marker.set_id(id);
    }
  }
  const bool has_advanced = std::ranges::any_of(results, &Result<OperationResults>::has_value);
  co_await commit_progress(steps, {}, /*is_heartbeat=*/!has_advanced);
  if (failure) throw *failure;
}

// Publishes or removes the index at every site. Without the schema lock, it and the change that has
// that lock would keep outdating each other.
Task<> IndexBuild::finish_build(JobSteps& steps, std::shared_ptr<void> schema_lock) {
  if (!schema_lock) {
    schema_lock = co_await context_.share_schema_lock();
    Catalog catalog = co_await context_.read_home_catalog();
    const std::shared_ptr<const Table> current = find_indexed_table(catalog, key_space_);
    if (current && current->version == table_->version) catalog_ = std::move(catalog);
  }
  Table table = *table_;
  const std::uint32_t position = find_index_position(table, key_space_);
  CatalogChange change;
  SiteOperations operations;
  if (job_.is_rolling_back()) {
    table.indexes.erase(table.indexes.begin() + position);
    for (const std::uint32_t column : job_.nullable_columns()) {
      table.columns[column].is_not_null = false;
    }
    change.drop_key_space(key_space_);
  } else {
    table.indexes[position].state = IndexState::ready;
    change.drop_job(key_space_);
  }
  Environment& environment = context_.get_environment();
  table.version = environment.draw_random_bits();
  change.put_table(table);
  if (catalog_.get_database_id() != table.database_id)
    catalog_ = catalog_.select_database(table.database_id);
  if (job_.is_rolling_back()) update_object_records(catalog_, change, /*is_renaming=*/false);
  update_relation_names(catalog_, context_.get_cluster_version(), change);
  change.version = catalog_.make_next_version(environment.draw_random_bits());
  add_history_row(catalog_, change);
  change.writes[make_standalone_marker_key()] = std::nullopt;
  const proto::Operation operation = make_catalog_change_operation(catalog_, change);
  for (const SiteId site : context_.get_site_map(catalog_).get_catalog_sites()) {
    if (!job_.is_rolling_back()) append_marker_checks(site, operations);
    operations.push_back({site, operation});
  }
  try {
    co_await steps.commit_last_step(std::move(operations));
  } catch (const Error& error) {
    was_outdated_ =
        error.code == error_code::stale_catalog || error.code == error_code::deadlock_detected;
    throw;
  }
}

Task<OperationResults> IndexBuild::commit_progress(JobSteps& steps, SiteOperations operations,
                                                   bool is_heartbeat) {
  constexpr double max_fraction = 0.99;  // The estimate may be too low.
  job_.set_checkpoint_count(job_.checkpoint_count() + 1);
  const double row_count =
      context_.estimate_row_count(*table_) *
      (table_->is_replicated ? context_.get_site_map(catalog_).get_catalog_sites().size() : 1);
  const double fraction =
      row_count == 0 ? 0 : static_cast<double>(job_.visited_row_count()) / row_count;
  return steps.commit_step(std::move(operations), {serialize_message(job_),
                                                   std::min(fraction, max_fraction), is_heartbeat});
}

JobDefinition define_index_build(const Table& table, KeySpace key_space, const SiteMap& sites,
                                 std::optional<std::vector<std::uint32_t>> nullable_columns) {
  proto::IndexJob job = make_initial_progress(table, sites);
  if (nullable_columns) {
    job.mutable_nullable_columns()->Add(nullable_columns->begin(), nullable_columns->end());
    job.set_is_validated(nullable_columns->empty());
  }
  return {.id = static_cast<JobId>(key_space),
          .kind = JobKind::index_build,
          .description =
              fmt::format(R"(build of index "{}" on "{}")",
                          table.indexes[find_index_position(table, key_space)].name, table.name),
          .progress = serialize_message(job)};
}

Task<std::optional<SiteId>> find_adopting_site(JobContext& context, const Table& table, JobId id) {
  // Every leader may find the table, so all put its job at the same site.
  const SiteMap sites = co_await context.read_site_map();
  const SiteId adopting_site = sites.get_sites(SiteRole::inserts).get_min();
  const std::optional<UnfinishedJob> job = co_await find_unfinished_job(context, id);
  if (job) co_return std::nullopt;
  // The job may have ended since the caller read `table`.
  SiteOperations check;
  check.push_back({adopting_site, make_table_check_operation(table)});
  co_await context.run_transaction(std::move(check));
  co_return adopting_site;
}

Task<std::optional<JobDefinition>> find_missing_index_build(JobContext& context, const Table& table,
                                                            KeySpace key_space) {
  if (table.pending && find_index_position(table, key_space) >= table.pending->index_count)
    co_return co_await find_missing_online_change(context, table);
  const std::optional<SiteId> site =
      co_await find_adopting_site(context, table, static_cast<JobId>(key_space));
  if (!site) co_return std::nullopt;
  const SiteMap sites = co_await context.read_site_map();
  JobDefinition definition = define_index_build(table, key_space, sites, std::nullopt);
  definition.site = *site;
  co_return definition;
}

JobType make_index_build_type(LeaderJobContext& context) {
  return {.kind = JobKind::index_build,
          .create_job = [&context] { return std::make_unique<IndexBuild>(context); },
          .list_required_jobs = [&context] { return list_missing_index_builds(context); }};
}

std::shared_ptr<const Table> find_indexed_table(const Catalog& catalog, KeySpace key_space) {
  for (const auto& table : catalog.list_cluster_tables()) {
    if (find_index_position(*table, key_space) < table->indexes.size()) return table;
  }
  return nullptr;
}

proto::Operation make_table_check_operation(const Table& table) {
  return make_check_operation(make_table_version_key(table.id), encode_version(table.version));
}

}  // namespace interlock::sql
