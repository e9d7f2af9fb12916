#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "base/error.h"
#include "base/ids.h"
#include "base/time.h"
#include "proto/operation.pb.h"
#include "txn/gateway/snapshot_client.h"
#include "txn/protocol.h"

namespace interlock::txn {

// Chooses one transaction's timestamp, and runs its rounds at it; see docs/snapshots.md. One call
// at a time. Callbacks run later, and may destroy the reader.
class SnapshotReader {
 public:
  struct Failure {
    Error error;
    bool needs_new_timestamp = false;  // The rounds so far could succeed at a later one.
  };
  using Callback = std::function<void(std::optional<Failure>)>;

  SnapshotReader(SnapshotClient& client, SiteId home_site, SiteId site_count)
      : client_(client),
        home_site_(home_site),
        site_count_(site_count),
        observed_clocks_(site_count + 1) {}

  // Returns 0 until the timestamp is fixed.
  LogicalTime get_timestamp() const { return is_fixed_ ? timestamp_ : LogicalTime{}; }

  // True if a site that has not been read may have writes that the fixed timestamp must not miss.
  bool is_tentative() const { return is_fixed_ && collected_sites_ == 0 && site_count_ > 1; }

  // Fixes the timestamp at the largest clock of the sites that answer.
  void collect_clocks(Callback on_done);
  // Fixes the newest timestamp at which the sites of `round` need not wait, if one is new enough.
  void choose_stale_timestamp(const proto::Round& round, Duration max_staleness, Callback on_done);
  // Sets `result` to that of `round`, which has an operation. If the timestamp is not fixed, it
  // becomes one at which this round misses no acknowledged write.
  void run_round(const proto::Round& round, proto::RoundResult& result, Callback on_done);
  // Drops the running call and its callback.
  void cancel() { call_.reset(); }

 private:
  struct PartRead {
    int part_index;
    proto::SnapshotRead request;
    std::optional<proto::SnapshotReply> reply;
  };

  void send_reads();
  void receive_replies(std::vector<proto::SnapshotReply> replies);

  SnapshotClient& client_;
  const SiteId home_site_;
  const SiteId site_count_;
  LogicalTime timestamp_ = 0;
  bool is_fixed_ = false;
  SiteMask collected_sites_ = 0;
  std::vector<std::optional<LogicalTime>> observed_clocks_;  // By SiteId.

  std::unique_ptr<SnapshotClient::Call> call_;
  // Of the running round.
  std::vector<PartRead> reads_;
  proto::RoundResult* result_ = nullptr;
  Callback on_done_;
};

}  // namespace interlock::txn
