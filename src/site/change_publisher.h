#pragma once

#include <absl/container/btree_map.h>

#include <atomic>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "kv/key_space_set.h"
#include "kv/row_store.h"
#include "mvcc/version_store.h"
#include "proto/changes.pb.h"
#include "raft/log.h"
#include "raft/replicated_log.h"
#include "site/batch_encoder.h"
#include "site/copy_server.h"
#include "site/leader_log.h"
#include "site/replica.h"
#include "site/topology_tracker.h"
#include "txn/leader_context.h"

namespace interlock::site {

// The log is kept this long for a node or a mirror that does not answer.
inline constexpr Duration absent_node_retention_timeout = 15min;

// A leader's end of the change stream; see docs/mirrors.md. Each reader follows the Raft log with a
// cursor of its own, and has a bounded number of bytes in transit. So a reader never delays a
// commit, and holds back the log's truncation only up to raft::Options::max_retained_log_bytes. Not
// thread-safe. Performs no I/O.
class ChangePublisher {
 public:
  struct Resources {
    txn::LeaderContext& context;
    raft::ReplicatedLog& raft_log;
    const mvcc::VersionStore& versions;
    const kv::RowReader& rows;
    ReplicaEnvironment& environment;
    // Closes a timestamp as of the last applied entry, without a record. Returns 0 if it cannot.
    std::function<LogicalTime()> close_timestamp;
    LogicalTime first_timestamp;    // Of this term.
    Duration min_clock_bound_lead;  // With less, the leader has proposed the next bound.
    std::size_t min_unversioned_bytes_per_second;  // As in ReplicaOptions.
    LeaderLog& log;
    std::function<bool()> may_have_mirrored_tables;
    const TopologyTracker& topology;
    bool has_mirrors_on_followers;  // As in ReplicaOptions.
  };

  explicit ChangePublisher(Resources resources);

  void receive_message(NodeAddress source, proto::StreamMessage message);
  const Resources& get_resources() const { return resources_; }
  // Call it at get_next_deadline().
  void publish_changes();
  TimePoint get_next_deadline() const {
    return positions_.empty() ? TimePoint::max() : next_publish_time_;
  }

 private:
  // The site's undecided prepares at one position, from which a reader can start.
  struct StartPoint {
    raft::LogPosition position;
    LogicalTime max_timestamp = 0;
    std::vector<std::shared_ptr<const mvcc::WriteSet>> prepares;  // Those that are not sent yet.
    bool has_gap = false;
  };

  // The part of a stream that the publisher thread uses.
  struct Output {
    const NodeAddress reader;
    const kv::KeySpaceSet key_spaces;
    const bool accepts_compression;
    std::atomic<std::uint64_t> sent_bytes = 0;
    std::atomic<int> queued_batch_count = 0;
  };

  struct Stream {
    std::shared_ptr<Output> output;
    std::uint64_t subscription_id = 0;
    std::uint64_t stream_id = 0;
    raft::LogPosition position;
    raft::LogCursor cursor;
    bool is_started = false;  // It first waits for the leader's confirmation.
    proto::Subscription::Urgency urgency = proto::Subscription::ACTIVE;
    // As in proto::Subscription.
    NodeId relay_node = 0;
    bool is_relay = false;
    // These two are set for each round of publishing.
    bool is_relayed = false;  // It gets the batches of its relay's stream.
    proto::Subscription::Urgency shared_urgency =
        proto::Subscription::ACTIVE;  // With those that it relays to.
    bool lacks_versions = false;      // Of its last batch.
    TimePoint due_time;
    std::optional<StartPoint> start_point;  // Until its last prepare is sent.
    std::uint64_t sent_count = 0;
    std::uint64_t consumed_bytes = 0;
    TimePoint sent_time;
    TimePoint current_time;  // When its position was last the applied one.
    TimePoint heard_time;
    Duration reader_time{};  // As of heard_time.
  };
  using StreamList = std::vector<std::shared_ptr<Stream>>;

  void receive_subscription(NodeAddress reader, const proto::Subscription& subscription);
  void start_stream(Stream& stream);
  bool have_all_readers_subscribed() const;
  void retain_unread_entries();
  static bool has_credit(const Stream& stream);
  void assign_relays();
  // Returns `streams`, each followed by those that it relays to.
  StreamList add_relayed_streams(const StreamList& streams) const;
  void publish_prepares(const std::shared_ptr<Stream>& stream);
  // `streams` have one position and one set of key spaces. A relayed one follows its relay.
  void publish_entries(const StreamList& streams);
  // `has_transactions` describes the last batch.
  Duration get_batch_interval(const Stream& stream, bool has_transactions) const;
  // Sends `batch` to `streams`, with the entry that `make_entry` returns on the publisher thread.
  void send_batch(const StreamList& streams, const proto::ChangeBatch& batch,
                  std::function<EncodedEntry()> make_entry);
  bool is_standby(NodeAddress reader) const;
  void send_page(NodeAddress reader, std::uint64_t request_id,
                 std::shared_ptr<const proto::CopyReply> page) const;

  const Resources resources_;
  txn::LeaderContext& context_;
  absl::btree_map<NodeAddress, std::shared_ptr<Stream>> streams_;
  // The index after which each reader needs the log if it restarts, and when it reported that.
  absl::btree_map<NodeAddress, std::pair<LogIndex, TimePoint>> positions_;
  TimePoint next_publish_time_;
  CopyServer copy_server_;
  const std::shared_ptr<BatchEncoder> encoder_ =
      std::make_shared<BatchEncoder>();  // For the publisher thread.
};

}  // namespace interlock::site
