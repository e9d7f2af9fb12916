#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "base/error.h"
#include "base/ids.h"
#include "base/task.h"
#include "base/time.h"
#include "kv/round_trips.h"
#include "proto/operation.pb.h"
#include "txn/protocol.h"
#include "txn/router/router.h"

namespace interlock::txn {

struct LocalRead;

// Chooses one transaction's timestamp, and runs its rounds at it: on this node's copies if they can
// answer without waiting, and otherwise at the sites' leaders. See docs/snapshots.md. One task at a
// time. Tasks throw Error, and destroying one cancels its reads.
class SnapshotReader {
 public:
  SnapshotReader(Router& router, kv::RoundTripCounts& round_trips)
      : router_(router), round_trips_(round_trips) {}

  // Returns 0 until the timestamp is fixed.
  LogicalTime get_timestamp() const { return is_fixed_ ? timestamp_ : LogicalTime{}; }

  // True if a site that has not been read may have writes that the fixed timestamp must not miss.
  bool is_tentative() const {
    return is_fixed_ && collected_sites_ == 0 && router_.mirrors.get_sites().size() > 1;
  }

  // Fixes the timestamp at the largest clock of the sites that answer.
  Task<> collect_clocks();
  // Fixes the newest timestamp at which the sites of `round` need not wait, if one is new enough.
  Task<> choose_stale_timestamp(const kv::Round& round, Duration max_staleness);
  // Does what choose_stale_timestamp() and run_round() would for `round`, which commits and has one
  // part, if that needs no wait and has no error. After false, only is_read_long() may be called.
  bool try_stale_round(const kv::Round& round, proto::RoundResult& result);
  bool is_read_long() const { return is_read_long_; }
  // Makes the reads of this node's copies start on a worker.
  void expect_long_read() { is_read_long_ = true; }
  // Sets `result` to that of `round`, which has an operation. If the timestamp is not fixed, it
  // becomes one at which this round misses no acknowledged write. Returns an error if the rounds so
  // far could succeed only at a later one.
  Task<std::optional<Error>> run_round(const kv::Round& round, proto::RoundResult& result);

 private:
  std::optional<LogicalTime>& get_observed_clock(SiteId site);

  using Replies = std::vector<proto::SnapshotReply>;

  struct PartRead {
    int part_index;
    proto::SnapshotRead request;
    std::optional<proto::SnapshotReply> reply;
  };

  void fix_timestamp(bool may_continue);
  void fix_stale_timestamp(const kv::Round& round);
  bool choose_local_stale_timestamp(const kv::Round& round);
  Task<bool> request_stale_timestamp(const kv::Round& round);
  LogicalTime get_closed_timestamp(SiteId site, const mvcc::VersionView& versions) const;
  Task<bool> read_newest_home_rows(const kv::Round& round, proto::RoundResult& result);
  // Returns null if this node's copy of `site` cannot be read at the timestamp.
  std::shared_ptr<LocalRead> create_local_read(SiteId site);
  Task<> read_local_copies(const kv::Round& round, proto::RoundResult& result,
                           std::vector<PartRead>& reads);
  Task<std::optional<Error>> read_at_sites(std::vector<PartRead>& reads);
  Task<Replies> send_reads(std::vector<proto::SnapshotRead> requests);

  Router& router_;
  kv::RoundTripCounts& round_trips_;
  LogicalTime timestamp_ = 0;
  bool is_fixed_ = false;
  bool is_stale_ = false;
  Duration max_staleness_{};
  bool is_chosen_locally_ = false;  // The stale timestamp is known to suit only this node's copies.
  bool precedes_catalog_change_ = false;  // No later catalog than the round's is as old as it.
  bool has_result_ = false;
  bool is_read_long_ = false;
  std::shared_ptr<const LogicalTime> hold_;
  SiteMask collected_sites_ = 0;
  std::vector<std::optional<LogicalTime>> observed_clocks_;  // By SiteId.
};

}  // namespace interlock::txn
