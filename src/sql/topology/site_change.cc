#include "sql/topology/site_change.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "kv/site_calls.h"
#include "kv/topology_change.h"
#include "sql/catalog/databases.h"
#include "sql/catalog/job_rows.h"
#include "sql/catalog/keys.h"
#include "sql/execute/advisory_lock.h"
#include "sql/execute/raw_operations.h"
#include "sql/topology/counter_move.h"
#include "sql/topology/lost_site.h"
#include "sql/topology/range_copy.h"

namespace interlock::sql {
namespace {

constexpr std::uint32_t first_batch_row_count = 100;
// A batch holds its locks, so it grows only while it takes at most this much longer than the
// shortest one. That is the time of its round trips, which no smaller batch avoids.
constexpr Duration max_batch_work_duration = 1s;

// Returns the names of the tables with a site column that have a row at `site`. The scans lock only
// the keys up to a table's first row.
Task<std::vector<std::string>> list_nonempty_tables(JobTransaction& transaction,
                                                    const Catalog& catalog, SiteId site) {
  std::vector<std::string> names;
  SiteOperations reads;
  for (const auto& table : catalog.list_cluster_tables()) {
    if (table->fixed_site != 0 || table->is_internal()) continue;
    proto::Operation scan = make_scan_operation(get_key_range(table->get_primary_key().key_space));
    scan.clear_locks();
    scan.set_page_bytes(1);
    reads.push_back({site, std::move(scan)});
    names.push_back(format_cluster_name(table->database_id, table->name));
  }
  if (reads.empty()) co_return names;
  const OperationResults results =
      co_await transaction.run_operations(std::move(reads), Continuation::more_rounds);
  std::vector<std::string> nonempty_names;
  for (std::size_t index = 0; index < names.size(); ++index) {
    if (!results[index].data().empty()) nonempty_names.push_back(names[index]);
  }
  co_return nonempty_names;
}

Task<> check_site_empty(JobTransaction& transaction, const Catalog& catalog, SiteId site) {
  std::vector<std::string> names = co_await list_nonempty_tables(transaction, catalog, site);
  for (const auto& table : catalog.list_cluster_tables()) {
    if (table->fixed_site != site || table->is_replicated || table->is_internal()) continue;
    proto::Operation scan = make_scan_operation(get_key_range(table->get_primary_key().key_space));
    scan.clear_locks();
    scan.set_page_bytes(1);
    const proto::OperationResult page = co_await transaction.run_operation(site, std::move(scan));
    if (!page.data().empty()) names.push_back(format_cluster_name(table->database_id, table->name));
  }
  if (names.empty()) co_return;
  Error error(
      error_code::dependent_objects_still_exist,
      fmt::format("site {} cannot be retired: it has rows of {}", site, fmt::join(names, ", ")));
  error.hint = "Name the site that gets them with --move-to, or delete them.";
  throw std::move(error);
}

// Returns the description of an unfinished job at one of `sites` that satisfies `is_awaited`, or
// nothing.
Task<std::string> find_awaited_job(SiteStep& step, SiteSet sites,
                                   std::function<bool(JobKind)> is_awaited) {
  const auto site_rows = co_await step.get_context().scan_each_site(sites, get_job_range());
  for (const std::vector<KeyValue>& rows : site_rows) {
    for (const auto& [id, job] : group_job_rows(rows)) {
      const auto kind = JobKind{job.decode_record().kind()};
      if (!job.is_finished() && kind != JobKind::topology_change && is_awaited(kind))
        co_return fmt::format("the end of job {}", static_cast<std::uint64_t>(id));
    }
  }
  co_return "";
}

// Returns what the step must wait for at `site`, or nothing.
Task<std::string> read_site_wait(SiteStep& step, SiteId site) {
  LeaderJobContext& context = step.get_context();
  try {
    const MemberStatus status = co_await read_member_status(make_site_caller(context), site);
    const kv::SiteState state = step.get_topology().get_site(site).state;
    if (status.state != kv::get_state_name(state))
      co_return fmt::format("site {} to learn that it is {}", site, kv::get_state_name(state));
    co_return status.waiting_for;
  } catch (const Error& error) {
    if (!is_transient_failure(error) && error.code != error_code::invalid_parameter_value) throw;
  }
  co_return fmt::format("site {}, which does not answer", site);
}

// Makes `site` keep its log for the archives and feeds of the home site, even for a stopped one.
Task<> register_log_readers(LeaderJobContext& context, SiteId site) {
  proto::SiteCall call;
  call.set_site(context.get_home_site());
  call.set_name(std::string(kv::site_call::read_log_readers));
  const proto::TextTable readers = co_await context.call_site(call);
  call.set_site(site);
  call.set_name(std::string(kv::site_call::add_log_readers));
  call.add_arguments(readers.rows(0).values(0));
  co_await context.call_site(call);
}

Task<> activate_site(SiteStep& step, SiteId site) {
  if (co_await copy_replicated_rows(step, site)) co_return;
  for (const auto& table : step.get_catalog().list_cluster_tables()) {
    if (table->is_replicated && has_unfinished_change(*table))
      co_return co_await step.wait_for(
          fmt::format("the schema change of table \"{}\"",
                      format_cluster_name(table->database_id, table->name)));
  }
  co_await register_log_readers(step.get_context(), site);
  const kv::Topology next = kv::advance_change(step.get_topology());
  co_await step.commit_topology(next);
}

// True if `site` refuses a lock that no session can name, because it may have lost a holder.
Task<bool> has_unknown_lock_holder(SiteStep& step, SiteId site) {
  AdvisoryLockRequest request{.key = make_lock_service_key() + " (probe)"};
  SiteOperations operations;
  operations.push_back({site, make_advisory_lock_operation(request)});
  request.action = AdvisoryLockRequest::Action::release;
  operations.push_back({site, make_advisory_lock_operation(request)});
  const OperationResults results = co_await step.run_operations(std::move(operations));
  co_return !decode_advisory_lock_result(results.front()).is_held;
}

// Every request for an advisory lock reads the row that this replaces, so none runs at `site`
// between the scan and the commit, or afterwards.
Task<> move_advisory_locks(SiteStep& step, SiteId site) {
  std::vector<KeyValue> rows;
  if (co_await has_unknown_lock_holder(step, site))
    rows.push_back({make_lock_service_key(), std::string(lost_leases_row)});
  SiteOperations operations;
  operations.push_back(
      {site, make_put_operation({{make_lock_service_key(), std::string(moved_locks_row)}})});
  operations.push_back({site, make_scan_operation(get_advisory_lock_range())});
  const OperationResults results = co_await step.run_operations(std::move(operations));
  for (const auto& [key, row] : decode_scanned_rows(results.back())) {
    if (!is_table_lease_key(key) && key != make_lock_service_key())
      rows.push_back({key, restart_leases(row)});
  }
  proto::Operation write = make_put_operation(rows);
  write.set_is_bulk(true);
  step.add_operation(step.get_topology().get_site(site).successor, std::move(write));
}

// Returns the repair that a move of the rows or entries of `table` needs, or nothing.
std::string describe_invalid_key(const Table& table) {
  const auto invalid = std::ranges::find(table.indexes, IndexState::invalid, &Index::state);
  if (invalid == table.indexes.end()) return "";
  return fmt::format("a REINDEX of the invalid key \"{}\"", invalid->name);
}

// Returns the schema change or the repair that depends on `site`, or nothing.
Task<std::string> find_drain_wait(SiteStep& step, SiteId site) {
  for (const auto& table : step.get_catalog().list_cluster_tables()) {
    if (has_unfinished_change(*table))
      co_return fmt::format("the schema change of table \"{}\"",
                            format_cluster_name(table->database_id, table->name));
    if (std::string wait = describe_invalid_key(*table); !wait.empty()) co_return wait;
  }
  const SiteSet own_site{site};
  const auto is_any = [](JobKind) { return true; };
  co_return co_await find_awaited_job(step, own_site, is_any);
}

Task<> retire_lost_site(SiteStep& step, SiteId site) {
  Task<bool> resolution =
      resolve_orphaned_transactions(make_site_caller(step.get_context()), step.get_topology());
  const bool is_resolved = co_await resolution;
  if (!is_resolved)
    co_return co_await step.wait_for(fmt::format("every site to refuse site {}", site));
  if (co_await move_counters(step)) co_return;
  co_await discard_site_rows(step, site);
  const kv::Topology next = kv::advance_change(step.get_topology());
  co_await step.commit_topology(next);
}

// True if repeating the step cannot help.
bool is_removal_failure(const Error& error) {
  return error.code.starts_with("0A") || error.code.starts_with("2") ||
         error.code.starts_with("42") || error.code.starts_with("54");
}

}  // namespace

Task<> SiteChange::advance_change(SiteStep& step) {
  const SiteId site = step.get_topology().find_changing_site();
  const kv::Topology::Site& changing = step.get_topology().get_site(site);
  if (changing.is_lost()) co_return co_await retire_lost_site(step, site);

  // Within a state these were checked before its first batch, and only delay the others.
  const bool is_copy_running = !step.get_progress().resume_keys.empty() &&
                               step.get_progress().status.starts_with("the copy of");
  if (!is_copy_running && changing.state != kv::SiteState::draining) {
    if (std::string wait = co_await read_site_wait(step, site); !wait.empty())
      co_return co_await step.wait_for(std::move(wait));
  }
  if (!is_copy_running && step.get_progress().scope != scope_) {
    // A partitioned statement would miss a moved row, or change it twice. None starts meanwhile.
    // The check of foreign keys would miss one too.
    const bool may_move_rows = changing.state == kv::SiteState::draining &&
                               changing.removal_mode == kv::RemovalMode::move_rows;
    const auto is_awaited = [may_move_rows](JobKind kind) {
      return kind == JobKind::forced_recovery || kind == JobKind::global_key_rebuild ||
             (may_move_rows &&
              (kind == JobKind::partitioned_write || kind == JobKind::foreign_key_check));
    };
    std::string wait =
        co_await find_awaited_job(step, step.get_sites().get_catalog_sites(), is_awaited);
    if (!wait.empty()) co_return co_await step.wait_for(std::move(wait));
    mover_.reset();
    move_keys_.clear();
    batch_row_count_ = 0;
    scope_ = step.get_progress().scope;
  }

  if (changing.state == kv::SiteState::copying) co_return co_await activate_site(step, site);
  if (changing.state == kv::SiteState::draining) {
    if (changing.removal_mode == kv::RemovalMode::move_keys)
      co_return co_await close_site(step, site);
    co_return co_await drain_site(step, site);
  }
  const kv::Topology next = kv::advance_change(step.get_topology());
  co_await step.commit_topology(next);
}

Task<> SiteChange::drain_site(SiteStep& step, SiteId site) {
  // A rewrite may give the site further rows.
  for (const auto& table : step.get_catalog().list_cluster_tables()) {
    if (table->pending)
      co_return co_await step.wait_for(
          fmt::format("the schema change of table \"{}\"",
                      format_cluster_name(table->database_id, table->name)));
    if (std::string wait = describe_invalid_key(*table); !wait.empty())
      co_return co_await step.wait_for(std::move(wait));
  }
  const bool may_move_rows =
      step.get_topology().get_site(site).removal_mode == kv::RemovalMode::move_rows;
  try {
    if (may_move_rows) {
      if (co_await move_rows(step, site)) co_return;
    } else {
      co_await check_site_empty(step.get_transaction(), step.get_catalog(), site);
    }
    if (co_await move_fixed_table(step, site)) co_return;
  } catch (const Error& error) {
    if (is_removal_failure(error)) throw JobFailure{error};
    throw;
  }
  // A transaction that planned with an earlier topology has prepared its rows by now, or fails.
  const auto names =
      co_await list_nonempty_tables(step.get_transaction(), step.get_catalog(), site);
  if (!names.empty()) co_return move_keys_.clear();
  const kv::Topology next = kv::advance_change(step.get_topology());
  co_await step.commit_topology(next);
}

Task<> SiteChange::close_site(SiteStep& step, SiteId site) {
  if (co_await move_fixed_table(step, site)) co_return;
  if (co_await move_counters(step)) co_return;
  if (co_await copy_key_entries(step, site)) co_return;
  if (std::string wait = co_await find_drain_wait(step, site); !wait.empty())
    co_return co_await step.wait_for(std::move(wait));
  // The site may have lost its log since drain_site() read it, and closing discards its rows.
  const auto names =
      co_await list_nonempty_tables(step.get_transaction(), step.get_catalog(), site);
  if (!names.empty()) {
    if (!co_await move_rows(step, site)) move_keys_.clear();
    co_return;
  }
  co_await move_advisory_locks(step, site);
  const kv::Topology next = kv::advance_change(step.get_topology());
  co_await step.commit_topology(next);
}

Task<bool> SiteChange::move_rows(SiteStep& step, SiteId site) {
  if (!mover_ || mover_version_ != step.get_catalog().get_version()) {
    mover_.emplace(step.get_catalog(), site, step.get_topology().get_site(site).successor);
    mover_version_ = step.get_catalog().get_version();
    move_keys_.clear();
  }
  LeaderJobContext& context = step.get_context();
  for (const std::shared_ptr<const Table>& table : mover_->get_tables()) {
    std::optional<std::string>& next_key = move_keys_.try_emplace(table->id, "").first->second;
    if (!next_key) continue;
    const bool is_first_batch = batch_row_count_ == 0;  // Its one row measures the round trips.
    // It stays halved if the batch fails.
    const std::uint32_t row_count = std::max(batch_row_count_, 1U);
    if (!is_first_batch) batch_row_count_ = std::max(row_count / 2, 1U);
    const std::int64_t start_time = context.read_clock();
    std::string key;
    try {
      key = co_await mover_->move_batch(step.get_transaction(), *table, *next_key,
                                        std::min(row_count, step.get_max_row_count()));
    } catch (const Error& error) {
      if (row_count == 1 || !error.code.starts_with("54")) throw;
      throw Error(error_code::serialization_failure, error.message);
    }
    co_await step.commit(fmt::format("the move of the rows of table \"{}\"", table->name));
    const Duration duration(context.read_clock() - start_time);
    min_batch_duration_ = is_first_batch ? duration : std::min(min_batch_duration_, duration);
    if (duration < min_batch_duration_ + max_batch_work_duration) {
      batch_row_count_ = std::min(is_first_batch ? first_batch_row_count : 2 * row_count,
                                  step.get_max_row_count());
    }
    if (key.empty()) batch_row_count_ = 0;
    next_key = key.empty() ? std::nullopt : std::optional(std::move(key));
    co_return true;
  }
  co_return false;
}

Task<> check_site_removal(std::function<std::unique_ptr<JobTransaction>()> begin_transaction,
                          const Catalog& catalog, const kv::Topology& next) {
  const SiteId site = next.find_changing_site();
  const kv::Topology::Site& removed = next.get_site(site);
  if (removed.removal_mode == kv::RemovalMode::require_empty) {
    const std::unique_ptr<JobTransaction> transaction = begin_transaction();
    co_return co_await check_site_empty(*transaction, catalog, site);
  }
  for (const auto& table : catalog.list_cluster_tables()) {
    if (table->fixed_site != site || table->is_replicated || table->is_internal()) continue;
    const std::unique_ptr<JobTransaction> transaction = begin_transaction();
    co_await check_fixed_table_size(*transaction, *table);
  }
  RowMover mover(catalog, site, removed.successor);
  for (const std::shared_ptr<const Table>& table : mover.get_tables()) {
    const std::unique_ptr<JobTransaction> transaction = begin_transaction();
    try {
      co_await mover.move_batch(*transaction, *table, std::string(), 1);
    } catch (const Error& error) {
      // The row may be one that the job moves with its parent, through a cascade.
      if (is_removal_failure(error) && error.code != error_code::foreign_key_violation) throw;
    }
  }
}

}  // namespace interlock::sql
