#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "base/cluster_version.h"
#include "base/ids.h"
#include "kv/row_store.h"
#include "kv/sealed_writes.h"
#include "mvcc/version_store.h"
#include "proto/records.pb.h"
#include "site/notification_log.h"
#include "site/outcome_history.h"
#include "site/recovery_state.h"
#include "site/standby/standby_state.h"
#include "txn/protocol.h"

namespace interlock::site {

struct UnacknowledgedCommit {
  txn::SiteMask prepared_sites = 0;
  LogicalTime timestamp = 0;
};

// The state that a site's log builds, the same on every replica: the rows, and in memory whatever
// a new leader needs to finish earlier transactions.
class ReplicatedState {
 public:
  ReplicatedState(kv::RowStore& row_store, const mvcc::VersionStoreOptions& options)
      : versions_(row_store, options) {}

  // Throws Error if `payload` is malformed, or has an unknown format version or record.
  static proto::EntryPayload* parse_entry(std::string_view payload, google::protobuf::Arena& arena);
  // Moves from the prepare records and the writes of `entry`.
  void apply_entry(proto::EntryPayload& entry, TimePoint now);

  // The result encodes the current state later, on any thread: prepared writes can be large.
  std::function<std::string()> capture_state() const;
  void restore_state(std::string_view serialized);

  // Returns the ids of the prepared transactions, in ascending order.
  std::vector<TransactionId> list_prepared_ids() const;
  const kv::SealedWrites* find_prepared_writes(TransactionId id) const;
  const absl::btree_map<TransactionId, UnacknowledgedCommit>& get_unacknowledged_commits() const {
    return unacknowledged_commits_;
  }
  mvcc::VersionStore& get_versions() { return versions_; }
  const mvcc::VersionStore& get_versions() const { return versions_; }
  proto::TransactionStatus get_logged_status(TransactionId id) const;
  ClusterVersion get_cluster_version() const { return cluster_version_; }
  // True until the first record of a new site is applied.
  bool is_initial() const { return clock_bound_ == 0; }
  txn::LogicalTime get_clock_bound() const { return clock_bound_; }
  std::uint64_t get_backup_id() const { return backup_id_; }
  const proto::SiteLineage& get_lineage() const { return lineage_; }
  const RecoveryState& get_recovery() const { return recovery_; }
  StandbyState& get_standby() { return standby_; }
  const StandbyState& get_standby() const { return standby_; }
  NotificationLog& get_notifications() { return notifications_; }
  const NotificationLog& get_notifications() const { return notifications_; }
  const proto::LogReaders& get_log_readers() const { return log_readers_; }
  const proto::TunerState& get_tuner_state() const { return tuner_state_; }

 private:
  void apply_record(proto::Record& record);
  void adopt_commits(const proto::Resolution& resolution);
  LogicalTime resolve_timestamp(LogicalTime timestamp);

  mvcc::VersionStore versions_;
  absl::btree_map<TransactionId, UnacknowledgedCommit> unacknowledged_commits_;
  OutcomeHistory outcomes_;
  ClusterVersion cluster_version_ = ClusterVersion::v1;
  txn::LogicalTime clock_bound_ = 0;
  proto::TunerState tuner_state_;
  proto::SiteLineage lineage_;
  RecoveryState recovery_;
  StandbyState standby_;
  proto::LogReaders log_readers_;
  NotificationLog notifications_;
  std::uint64_t backup_id_ = 0;
};

}  // namespace interlock::site
