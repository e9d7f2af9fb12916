#include "sql/recovery/recovery_step.h"

#include <fmt/format.h>

#include <algorithm>
#include <iterator>
#include <utility>

#include "base/serialization.h"
#include "kv/topology.h"
#include "sql/catalog/catalog_history.h"
#include "sql/catalog/change_validation.h"
#include "sql/catalog/recovery_keys.h"
#include "sql/execute/raw_operations.h"
#include "sql/types/row_encoding.h"

namespace interlock::sql {

RecoveryStep::RecoveryStep(LeaderJobContext& context, JobSteps& steps, const Catalog& catalog,
                           SiteSet lost_sites)
    : context_(context),
      steps_(steps),
      catalog_(catalog),
      lost_sites_(lost_sites),
      progress_(decode_recovery_progress(steps)),
      transaction_(context.begin_transaction()) {}

std::vector<SiteId> RecoveryStep::list_sites() const {
  const SiteSet sites = context_.get_site_map(catalog_).get_catalog_sites() - lost_sites_;
  return {sites.begin(), sites.end()};
}

void RecoveryStep::finish_object(std::uint64_t id) {
  get_cursor().Clear();
  get_cursor().set_object_id(id + 1);
}

bool RecoveryStep::is_recovering(SiteId site) const {
  return std::ranges::any_of(progress_.recovering_sites(),
                             [&](const auto& recovering) { return recovering.site() == site; });
}

Task<OperationResults> RecoveryStep::run_operations(SiteOperations operations) {
  if (operations.empty()) co_return OperationResults();
  for (const SiteOperation& operation : operations) used_sites_.insert(operation.site);
  co_return co_await transaction_->run_operations(std::move(operations), Continuation::more_rounds);
}

Task<std::vector<Row>> RecoveryStep::run_query(std::string text,
                                               std::shared_ptr<const Catalog> catalog) {
  for (const SiteId site : list_sites()) used_sites_.insert(site);
  // The query finds the rows by the sites of `catalog`.
  if (!std::exchange(has_topology_check_, true)) {
    add_operation(context_.get_home_site(),
                  make_check_operation(std::string(kv::topology_key), catalog_.get_topology_row()));
  }
  Task<StatementResult> query = transaction_->run_query(std::move(text), std::move(catalog));
  const StatementResult result = co_await query;
  std::vector<Row> rows;
  for (std::string_view bytes = result.rows.get_bytes(); !bytes.empty();)
    consume_row(bytes, rows.emplace_back());
  co_return rows;
}

void RecoveryStep::add_operation(SiteId site, kv::Operation operation) {
  used_sites_.insert(site);
  final_operations_.push_back({site, std::move(operation)});
}

void RecoveryStep::add_table_check(SiteId site, const Table& table) {
  add_operation(
      site, make_check_operation(make_table_version_key(table.id), encode_version(table.version)));
}

void RecoveryStep::add_put_at_all_sites(const std::vector<KeyValue>& rows) {
  if (rows.empty()) return;
  for (const SiteId site : list_sites()) add_operation(site, make_put_operation(rows));
}

void RecoveryStep::add_report_entry(ReportEntry entry) {
  report_entries_.push_back(std::move(entry));
}

proto::RecoveryProgress RecoveryStep::get_final_progress() const {
  proto::RecoveryProgress progress = progress_;
  progress.set_report_entry_count(progress.report_entry_count() + report_entries_.size());
  return progress;
}

Task<> RecoveryStep::send_final_operations() {
  std::vector<KeyValue> report_rows;
  report_rows.reserve(report_entries_.size());
  for (const ReportEntry& entry : report_entries_) {
    report_rows.push_back(encode_report_entry(
        progress_.epoch(), progress_.report_entry_count() + report_rows.size() + 1,
        context_.read_clock(), entry));
  }
  add_put_at_all_sites(report_rows);
  if (!catalog_change_.writes.empty()) {
    validate_key_spaces(catalog_, catalog_change_);
    catalog_change_.version =
        catalog_.make_next_version(context_.get_environment().draw_random_bits());
    add_history_row(catalog_, catalog_change_);
    for (const SiteId site : list_sites())
      add_operation(site, make_catalog_change_operation(catalog_.get_version(), catalog_change_));
  }
  // A site admits no other site's transaction between a loss and the change of its epoch. So one
  // check at the end covers the earlier rounds.
  for (const SiteId site : used_sites_) {
    final_operations_.push_back(
        {site, make_check_operation(make_recovery_key(RecoveryRowKind::epoch), progress_.epoch())});
  }
  co_await run_operations(std::move(final_operations_));
}

Task<> RecoveryStep::commit(double fraction_completed) {
  co_await send_final_operations();
  JobCheckpoint checkpoint{serialize_message(get_final_progress()), fraction_completed};
  Task<> commit = steps_.commit_step(*transaction_, std::move(checkpoint));
  co_await commit;
  log_report_entries();
}

Task<> RecoveryStep::commit_as_last_step() {
  co_await send_final_operations();
  co_await steps_.commit_last_step(*transaction_);
  log_report_entries();
}

void RecoveryStep::log_report_entries() {
  for (const ReportEntry& entry : report_entries_) {
    if (!has_row_values(entry.kind)) context_.log_event("recovery: " + entry.detail);
  }
}

proto::RecoveryProgress decode_recovery_progress(const JobSteps& steps) {
  proto::RecoveryProgress progress;
  if (!parse_message(steps.get_progress(), progress)) throw_malformed_encoding();
  return progress;
}

std::uint32_t PageSize::start_page(RecoveryStep& step) {
  if (key_count_ == 0) key_count_ = step.get_max_row_count();
  start_time_ = step.get_context().read_clock();
  return key_count_ = std::min(key_count_, max_factor_ * step.get_max_row_count());
}

// A page blocks the writers of its keys until it commits.
void PageSize::record_success(JobContext& context) {
  constexpr Duration max_growing_page_duration = 1500ms;
  const Duration duration(context.read_clock() - start_time_);
  if (key_count_ < max_step_row_count || duration < max_growing_page_duration) key_count_ *= 2;
}

bool PageSize::record_failure(const Error& error) {
  if (key_count_ == 0) return false;
  const bool is_smallest = std::exchange(key_count_, std::max(key_count_ / 4, 1U)) == 1;
  // The classes of connection errors, insufficient resources, interventions and system errors.
  const bool is_environmental = error.code.starts_with("08") || error.code.starts_with("53") ||
                                error.code.starts_with("57") || error.code.starts_with("58");
  return is_smallest && !is_environmental && !is_transient_failure(error);
}

std::string format_page_condition(std::string_view columns, std::string_view previous_key,
                                  std::string_view last_key) {
  std::string condition = "true";
  if (!previous_key.empty()) condition = fmt::format("({}) > ({})", columns, previous_key);
  if (!last_key.empty()) condition += fmt::format(" AND ({}) <= ({})", columns, last_key);
  return condition;
}

}  // namespace interlock::sql
