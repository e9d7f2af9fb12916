#pragma once

#include <absl/container/inlined_vector.h>

#include <array>
#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "kv/operation_executor.h"
#include "mvcc/version_store.h"
#include "proto/gateway.pb.h"
#include "txn/deferred_operations.h"
#include "txn/leader_context.h"
#include "txn/speculation/loss_tracker.h"
#include "txn/speculation/recent_writes.h"
#include "txn/speculation/speculative_run.h"

namespace interlock::txn {

// All sites at one timestamp. The transactions that start at about the same time share it.
struct ClusterSnapshot {
  struct Site {
    std::unique_ptr<mvcc::Snapshot> snapshot;  // Null if the site cannot be read.
    std::shared_ptr<const kv::KeySpaceSet> key_spaces;
    mutable VersionRows version_rows;
  };
  LogicalTime timestamp{};
  TimePoint creation_time;
  std::vector<Site> sites;  // By SiteId. Empty once it has expired.
};

// The statements of one transaction that were answered without locks.
struct Speculation {
  struct Site {
    SiteId site = 0;
    DeferredOperations operations;
    std::vector<OperationSignature> signatures;  // One for each of `operations`.
    std::uint32_t lock_count = 0;
    SpeculativeWrites writes;
  };
  std::shared_ptr<const ClusterSnapshot> snapshot;
  absl::InlinedVector<Site, 4> sites;
};

// Counts since the start of the term.
struct SpeculationStatistics {
  std::uint64_t transaction_count = 0;  // Those with a speculative round.
  std::uint64_t round_count = 0;
  std::uint64_t failure_count = 0;  // Transactions for which a site reported another result.
  std::array<std::uint64_t, speculation_refusal_count> refusal_counts{};  // By SpeculationRefusal.
};

// Answers the statements of this site's transactions from this node's mirrors and its own rows; see
// docs/speculation.md. The coordinator validates them. Not thread-safe. Performs no I/O.
class Speculator {
 public:
  // No commit of an earlier term has a timestamp above `term_timestamp`.
  Speculator(LeaderContext& context, const mvcc::VersionStore& versions,
             kv::OperationExecutor& executor, LogicalTime term_timestamp);

  // Returns false, and leaves `results` empty, if the round must run under locks. Otherwise adds
  // its operations to `speculation`, which it creates if it is null. In a retry only operations
  // that return no rows speculate.
  bool run_round(const proto::RoundRequest& round, bool is_retry,
                 std::unique_ptr<Speculation>& speculation, EncodedResults& results);
  // `failed_index` is that of the first operation whose result differed at `site`.
  void record_validation(const Speculation& speculation, SiteId site,
                         std::optional<std::size_t> failed_index);

  // True if votes should name their writes. Without them speculation waits for the mirrors.
  bool needs_writes() const { return context_.now < recording_end_time_; }
  // Call one of these for each site that a commit writes, when its record is proposed.
  void record_commit(SiteId site, LogicalTime timestamp, std::string_view writes,
                     std::string_view locks) {
    recent_writes_[site].add_commit(timestamp, writes, locks);
  }
  void record_unknown_commit(SiteId site, LogicalTime timestamp) {
    recent_writes_[site].add_unknown_commit(timestamp);
  }

  void sweep_timeouts();
  // Returns the row of the view interlock_speculation.
  proto::TextTable get_statistics_rows() const;

 private:
  std::shared_ptr<const ClusterSnapshot> get_current_snapshot();
  // Returns false if a site that should be readable is not at the moment.
  bool fill_snapshot(ClusterSnapshot& snapshot);
  std::optional<SpeculationRefusal> run_parts(const proto::RoundRequest& round, bool is_retry,
                                              Speculation& speculation, EncodedResults& results);
  std::optional<SpeculationRefusal> run_part(const proto::EncodedPart& encoded, bool is_retry,
                                             const ClusterSnapshot& snapshot,
                                             Speculation::Site& site, std::string& encoded_result);

  LeaderContext& context_;
  const mvcc::VersionStore& versions_;
  kv::OperationExecutor& executor_;
  std::deque<std::shared_ptr<ClusterSnapshot>> snapshots_;  // Oldest first.
  TimePoint next_snapshot_time_;
  std::deque<RecentWrites> recent_writes_;  // By SiteId.
  TimePoint recording_end_time_;
  LossTracker losses_;
  SpeculationStatistics statistics_;
  // Of the running round.
  kv::Work budget_{};
  proto::Part part_;
  std::vector<std::vector<OperationSignature>> part_signatures_;
};

}  // namespace interlock::txn
