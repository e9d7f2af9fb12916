#pragma once

#include <span>
#include <string_view>
#include <vector>

#include "base/time.h"

namespace interlock::kv {

// A gateway sends a call again after this long without an answer, so a site may run it twice.
inline constexpr Duration site_call_resend_interval = 500ms;

struct ViewColumn {
  std::string_view name;
  std::string_view type_name;  // A SQL type: a number, boolean, text or timestamptz.
};

// A view whose rows are the results of the site call `name` at each site. The first column is
// always "site".
struct SystemView {
  std::string_view name;
  std::vector<ViewColumn> columns;
};

std::span<const SystemView> get_system_views();
bool is_system_view(std::string_view call_name);

// Site calls other than views.
namespace site_call {

// Argument: a transaction id of the called site, in decimal. Returns one value: "committed",
// "aborted", "in progress", or NULL past the retention horizon.
inline constexpr std::string_view get_transaction_status = "get_transaction_status";
// Arguments: the two bounds of a key range. Returns one value: RowStore::estimate_row_count().
inline constexpr std::string_view estimate_row_count = "estimate_row_count";
// Returns one value: the recent commits a second of all sites that the called one hears.
inline constexpr std::string_view estimate_commit_rate = "estimate_commit_rate";
// Arguments: the two bounds of each of many key ranges. Returns a row for each: the site, and the
// estimated counts of rows and bytes.
inline constexpr std::string_view estimate_sizes = "estimate_sizes";
// Arguments: the two bounds of a key range. Returns one value: a write batch
// of what prepared transactions write in it.
inline constexpr std::string_view read_prepared_writes = "read_prepared_writes";
// Returns one value: the site's encoded proto::SiteLineage.
inline constexpr std::string_view read_lineage = "read_lineage";
// Returns one value: the SiteLineage.site_id of every site, in decimal between
// commas. It is 0 for a site that the called one has not heard of.
inline constexpr std::string_view list_site_ids = "list_site_ids";
// Cluster version 5. Returns one value: the newest proto::Topology that the leader knows, in
// Base64.
inline constexpr std::string_view read_topology = "read_topology";
// Cluster version 5. It is also a view, with one row.
inline constexpr std::string_view list_members = "interlock_members";
// Cluster version 5. Likewise.
inline constexpr std::string_view read_survival = "interlock_survival";
// Cluster version 5. One value: the site's proto::LogReaders, which is the argument of the second.
// That makes a site keep its later log for those readers.
inline constexpr std::string_view read_log_readers = "read_log_readers";
inline constexpr std::string_view add_log_readers = "add_log_readers";
// Cluster version 5. The first argument is an epoch of the topology, and the answer has no row
// until the site has applied it. The second is 0, or a lost site, which the call fences. A
// transaction is *orphaned* if its home site is that one, or has no nodes any more. Returns the
// number of the undecided ones, and proto::CommitStamps of those that have committed.
inline constexpr std::string_view list_orphaned_commits = "list_orphaned_commits";
// The further arguments are such stamps. The site commits those transactions, and aborts the
// others.
inline constexpr std::string_view decide_orphaned_transactions = "decide_orphaned_transactions";
// Cluster version 5. Returns one value: a proto::SiteHistory in Base64.
inline constexpr std::string_view read_site_history = "read_site_history";
// Cluster version 5. Argument: a proto::HeardPosition in Base64, with a restore term. The site
// never again accepts earlier data of that site. Returns one value: its clock, in decimal.
inline constexpr std::string_view fence_site = "fence_site";
// Cluster version 5. Argument: a proto::NotificationRequest. Returns one value: a
// proto::NotificationPage, as soon as that has a notification, or after about 1 s.
inline constexpr std::string_view read_notifications = "read_notifications";
// Cluster version 6. Arguments: the name of a queue; the sender, whose queued call this one
// replaces; a flag, which unless it is empty lets the call pass the others; and a proto::Part with
// one idempotent operation. The site commits that together with other operations of the queue.
// Returns one value: its proto::OperationResult.
inline constexpr std::string_view run_batched_operation = "run_batched_operation";
// These return a row for each lock request that waits, and the first also for locks that are held:
// site, transaction id, table, key, mode and, if it waits, for how many microseconds and the ids of
// its blockers between commas.
inline constexpr std::string_view list_locks = "list_locks";
inline constexpr std::string_view list_waiting_locks = "list_waiting_locks";
// Arguments: milliseconds for 0, 1, ... locks held; none pins the current table.
inline constexpr std::string_view pin_timeouts = "pin_timeouts";
inline constexpr std::string_view reset_timeouts = "reset_timeouts";
inline constexpr std::string_view resume_tuning = "resume_tuning";
// Returns one value: an id, in decimal, for a new backup.
inline constexpr std::string_view get_next_backup_id = "get_next_backup_id";
// Arguments: a backup id and a page index, which ascends from 0. Returns one value: a
// proto::BackupPage in Base64, or NULL after the last.
inline constexpr std::string_view read_backup_page = "read_backup_page";
// Argument: a proto::LogPageRequest in Base64. Returns one value: a proto::LogPage in Base64.
inline constexpr std::string_view read_log_page = "read_log_page";
// Argument: the age, in milliseconds, of the state in a backup that is now complete.
inline constexpr std::string_view record_backup = "record_backup";
// Argument: a reader_id of the view interlock_log_readers. Returns one value: 1 if it existed, or
// 0.
inline constexpr std::string_view drop_log_reader = "drop_log_reader";

}  // namespace site_call

// True for the calls of backups, archives and the change feed, for which the role attribute
// REPLICATION suffices.
bool is_replication_call(std::string_view name);

}  // namespace interlock::kv
