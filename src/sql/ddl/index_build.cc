#include "sql/ddl/index_build.h"

#include <algorithm>
#include <array>
#include <map>
#include <set>
#include <string_view>
#include <utility>

#include "base/serialization.h"
#include "sql/catalog/catalog_history.h"
#include "sql/catalog/keys.h"
#include "sql/catalog/objects.h"
#include "sql/execute/raw_operations.h"

namespace interlock::sql {
namespace {

constexpr std::uint64_t chunk_row_count = 5000;  // Below lock escalation.
// A chunk takes a site's replica thread about 8 ms, so more would delay other transactions.
constexpr std::int64_t concurrent_chunk_count = 8;
constexpr Duration backoff_increment = 25ms;
constexpr Duration max_backoff = 1s;

void append_spans(proto::IndexJob& job, std::span<const SiteSpan> spans) {
  for (const SiteSpan& span : spans) {
    proto::IndexJob::Span& encoded = *job.add_spans();
    encoded.set_site(span.site);
    encoded.set_begin(span.span.begin);
    encoded.set_end(span.span.end);
    encoded.set_is_chunk(span.is_chunk);
  }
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

// An index expression can raise almost any error for a row, so this lists the classes that have
// another cause: connections, transactions, resources, locks, cancellation and system failures.
bool is_caused_by_rows(const Error& error) {
  constexpr auto other_classes =
      std::to_array<std::string_view>({"08", "25", "40", "53", "55", "57", "58", "XX"});
  return !is_transient_failure(error) &&
         std::ranges::count(other_classes, std::string_view(error.code).substr(0, 2)) == 0;
}

}  // namespace

IndexBuild::IndexBuild(JobContext& context, Catalog catalog, KeySpace key_space,
                       std::uint32_t max_attempt_count)
    : context_(context),
      catalog_(std::move(catalog)),
      key_space_(key_space),
      max_attempt_count_(max_attempt_count),
      owner_id_(encode_version(context.get_environment().draw_random_bits())),
      table_(find_indexed_table(catalog_, key_space)),
      job_(make_initial_job(*table_, context.get_site_count())) {}

proto::Operation IndexBuild::record_job(proto::IndexJob job) {
  job_ = std::move(job);
  is_recorded_ = true;
  job_.set_checkpoint_count(job_.checkpoint_count() + 1);
  return make_put_operation({{make_job_owner_key(key_space_), owner_id_},
                             {make_job_progress_key(key_space_), serialize_message(job_)}});
}

void IndexBuild::request_rollback() {
  is_rollback_requested_ = true;
  failure_count_ = 0;
}

IndexBuild::State IndexBuild::get_state() const {
  if (table_ == nullptr) return State::removed;
  if (table_->indexes[find_index_position(*table_, key_space_)].state == IndexState::ready) {
    return State::published;
  }
  return is_taken_over_ && !is_rollback_requested_ ? State::taken_over : State::building;
}

Task<IndexBuild::State> IndexBuild::run_steps() {
  // A failed step may have committed, or may have met a newer catalog or another owner.
  for (bool is_current = true; !is_current || get_state() == State::building;) {
    try {
      if (std::exchange(is_current, true)) {
        co_await run_next_step();
        failure_count_ = 0;
      } else {
        co_await context_.sleep_for(std::min(max_backoff, backoff_increment * failure_count_));
        co_await reload_state();
      }
    } catch (const Error& error) {
      // A rollback follows a cancellation, and must outlast it.
      const bool should_retry = is_transient_failure(error) || is_rollback_requested_;
      if (!should_retry || ++failure_count_ >= max_attempt_count_) throw;
      is_current = false;
    }
  }
  co_return get_state();
}

Task<std::optional<Error>> IndexBuild::run_steps_or_roll_back() {
  std::optional<Error> violation;
  try {
    co_await run_steps();
    co_return violation;
  } catch (const Error& error) {
    if (!is_caused_by_rows(error)) throw;
    violation = error;
  }
  request_rollback();
  co_await run_steps();
  co_return violation;
}

Task<> IndexBuild::run_next_step() {
  if (is_rollback_requested_ && !job_.is_rolling_back()) return record_rollback();
  if (job_.is_rolling_back()) return finish_build();
  if (!job_.is_validated()) return validate_rows();
  return job_.spans().empty() ? finish_build() : backfill_next_chunks();
}

Task<> IndexBuild::reload_state() {
  SiteOperations operations;
  operations.push_back({context_.get_home_site(), make_catalog_read_operation()});
  operations.push_back({context_.get_home_site(), make_scan_operation(get_job_range(key_space_))});
  const OperationResults results = co_await context_.run_transaction(std::move(operations));
  Catalog catalog = decode_catalog(results[0]);
  if (catalog.get_version() != catalog_.get_version()) failure_count_ = 0;
  catalog_ = std::move(catalog);
  table_ = find_indexed_table(catalog_, key_space_);
  is_taken_over_ = is_recorded_ && std::ranges::count(decode_scanned_rows(results[1]), owner_id_,
                                                      &KeyValue::value) == 0;
  // A rollback must need only the home site.
  if (get_state() == State::building && !is_rollback_requested_ && !job_.is_rolling_back())
    co_await restart_sites_without_markers();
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
  for (const SiteSpan& span : get_row_spans(*table_, context_.get_site_count())) {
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

// This needs only the home site. The table's version shows that the index is not yet published.
Task<> IndexBuild::record_rollback() {
  proto::IndexJob job = job_;
  job.set_is_rolling_back(true);
  if (is_recorded_) {
    SiteOperations operations;
    operations.push_back({context_.get_home_site(), make_table_check_operation(*table_)});
    operations.push_back(
        {context_.get_home_site(),
         make_put_operation({{make_job_owner_key(key_space_), owner_id_},
                             {make_job_progress_key(key_space_), serialize_message(job)}})});
    co_await context_.run_transaction(std::move(operations));
  }
  job_ = std::move(job);
}

Task<> IndexBuild::validate_rows() {
  const Index& index = table_->indexes[find_index_position(*table_, key_space_)];
  for (const std::uint32_t column : index.columns) {
    if (!index.is_primary) break;
    const RowValidation validation = make_not_null_validation(*table_, column);
    SiteOperations operations = build_validation_operations(
        table_, validation, context_.get_site_count(), context_.get_environment());
    const std::size_t result_count = operations.size();
    // The checkpoint's lock keeps other drivers out for as long as the scan takes.
    if (is_recorded_) operations.push_back({context_.get_home_site(), make_checkpoint_operation()});
    const OperationResults results = co_await context_.run_transaction(std::move(operations));
    try {
      check_validation_results(validation, std::span(results).first(result_count));
    } catch (const Error&) {
      job_.add_nullable_columns(column);  // The job of an adopted index does not list it.
      throw;
    }
  }
  job_.set_is_validated(true);
}

// Each transaction takes one span of each site. The last span of a site also yields the bounds of
// the next chunks.
Task<> IndexBuild::backfill_next_chunks() {
  const Program program = make_backfill_program(table_, key_space_);
  std::vector<std::vector<SiteSpan>> round_spans;
  std::vector<SiteOperations> rounds;
  std::vector<SiteSpan> remainders;
  std::vector<std::size_t> span_counts(context_.get_site_count() + 1);  // By site.
  for (const proto::IndexJob::Span& encoded : job_.spans()) {
    const SiteSpan span{encoded.site(), {encoded.begin(), encoded.end()}, encoded.is_chunk()};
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
      arguments.limit = chunk_row_count;
    }
    round_spans[index].push_back(span);
    rounds[index].push_back({span.site});
    program.build_operation(arguments, context_.get_environment(), rounds[index].back().operation);
  }
  const bool writes_markers = context_.get_cluster_version() >= ClusterVersion::v4;
  const std::uint64_t first_marker_id = context_.get_environment().draw_random_bits();
  for (std::size_t index = 0; writes_markers && index < rounds.size(); ++index) {
    for (const SiteSpan& span : round_spans[index]) {
      append_marker_checks(span.site, rounds[index]);
      rounds[index].push_back(
          {span.site, make_put_operation({make_marker_row(key_space_, first_marker_id + index)})});
    }
  }
  if (is_recorded_) {
    rounds.emplace_back().push_back({context_.get_home_site(), make_checkpoint_operation()});
    round_spans.emplace_back();
  }

  const RoundResults results = co_await context_.run_transactions(std::move(rounds));
  std::optional<Error> failure;
  std::map<SiteId, std::vector<std::uint64_t>> marker_ids;
  for (std::size_t index = 0; index < results.size(); ++index) {
    const std::vector<SiteSpan>& spans = round_spans[index];
    if (results[index].has_value()) {
      append_remainders(spans, *results[index], remainders);
      if (!spans.empty()) failure_count_ = 0;
      for (const SiteSpan& span : spans) {
        if (writes_markers) marker_ids[span.site].push_back(first_marker_id + index);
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
  if (failure) throw *failure;
}

// Publishes or removes the index at every site, and erases the job.
Task<> IndexBuild::finish_build() {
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
    if (is_recorded_) operations.push_back({context_.get_home_site(), make_checkpoint_operation()});
  }
  Environment& environment = context_.get_environment();
  table.version = environment.draw_random_bits();
  change.put_table(table);
  if (context_.get_cluster_version() >= ClusterVersion::v4) update_relation_names(catalog_, change);
  change.version = catalog_.make_next_version(environment.draw_random_bits());
  add_history_row(catalog_, context_.get_cluster_version(), change);
  change.writes[make_standalone_marker_key()] = std::nullopt;
  const proto::Operation operation = make_catalog_change_operation(catalog_.get_version(), change);
  for (SiteId site = 1; site <= context_.get_site_count(); ++site) {
    if (!job_.is_rolling_back()) append_marker_checks(site, operations);
    operations.push_back({site, operation});
  }
  co_await context_.run_transaction(std::move(operations));
  catalog_ = catalog_.apply_change(change);
  table_ = find_indexed_table(catalog_, key_space_);
}

// It fails with stale_catalog if this driver is no longer the owner.
proto::Operation IndexBuild::make_checkpoint_operation() {
  job_.set_checkpoint_count(job_.checkpoint_count() + 1);
  proto::Operation operation =
      make_put_operation({{make_job_progress_key(key_space_), serialize_message(job_)}});
  *operation.mutable_version_checks() =
      make_check_operation(make_job_owner_key(key_space_), owner_id_).version_checks();
  return operation;
}

proto::IndexJob make_initial_job(const Table& table, SiteId site_count) {
  proto::IndexJob job;
  append_spans(job, get_row_spans(table, site_count));
  return job;
}

std::shared_ptr<const Table> find_indexed_table(const Catalog& catalog, KeySpace key_space) {
  for (const auto& [name, table] : catalog.get_tables()) {
    if (find_index_position(*table, key_space) < table->indexes.size()) return table;
  }
  return nullptr;
}

proto::Operation make_table_check_operation(const Table& table) {
  return make_check_operation(make_table_version_key(table.id), encode_version(table.version));
}

}  // namespace interlock::sql
