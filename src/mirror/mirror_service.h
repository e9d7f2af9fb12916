#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <string_view>
#include <vector>

#include "kv/mirror_store.h"
#include "mirror/mirror_set.h"
#include "mirror/witness_gate.h"
#include "mvcc/version_store.h"
#include "proto/changes.pb.h"

namespace interlock::mirror {

inline constexpr Duration configuration_interval = 100ms;
inline constexpr std::size_t default_unversioned_bytes_per_second = std::size_t{512} << 10;

struct MirrorOptions {
  SiteId own_site;
  mvcc::VersionStoreOptions versions;  // For each source.
  // A checkpoint starts after this much of the source's log. The source keeps its log from there.
  std::size_t checkpoint_log_bytes = std::size_t{32} << 20;
  std::size_t max_copy_bytes = std::size_t{8} << 20;  // For each request.
  // From this rate of the log on, a relay sends standby mirrors rows without their versions.
  std::size_t min_unversioned_bytes_per_second = default_unversioned_bytes_per_second;
  std::uint64_t seed = 0;  // Must differ after every restart.
};

// What the mirrors need from their process. They run on a thread of their own.
class MirrorEnvironment {
 public:
  virtual ~MirrorEnvironment() = default;
  // Thread-safe. Runs `task` later on the mirrors' thread, in order.
  virtual void post_task(std::function<void()> task) = 0;
  virtual TimePoint get_time() const = 0;
  // Best effort: the message may be lost, delayed, reordered or repeated.
  virtual void send_stream_message(NodeAddress destination, proto::StreamMessage message) = 0;
  // Likewise, to the mirrors of `node` of the own site.
  virtual void relay_batch(NodeId node, const proto::ChangeBatch& batch) = 0;
  // Returns the store for the rows of `source`. Returns null if there is none, unless `may_create`,
  // and while the disk has no room for it.
  virtual std::shared_ptr<kv::MirrorStore> open_store(SiteId source, bool may_create) = 0;
  // These two are hints for sharing the disk. The first means that fewer tables are mirrored now.
  virtual void forget_required_space() {}
  virtual void set_standby(bool /*is_standby*/) {}
  // The store is deleted once no pointer to it is left. The environment also discards a store that
  // fails or fills the disk, and open_store() returns null until the deletion.
  virtual void discard_store(SiteId source) = 0;
  virtual bool is_store_discarded(SiteId source) const = 0;
  virtual void log_event(std::string_view message) = 0;
};

struct MirrorConfiguration {
  kv::KeySpaceSet key_spaces;  // The rows of all others are erased.
  // By SiteId: the node to follow, or 0 to leave that mirror as it is.
  std::vector<NodeId> source_nodes;
  proto::Subscription::Urgency urgency = proto::Subscription::ACTIVE;
  // As in proto::Subscription. A leader is the relay of the followers in its region.
  NodeId relay_node = 0;
  bool is_relay = false;
};

// Keeps a node's mirrors of all other sites.
class MirrorService {
 public:
  virtual ~MirrorService() = default;
  // Thread-safe. Also runs the timers, so call it every configuration_interval while there are key
  // spaces.
  virtual void configure_mirrors(MirrorConfiguration configuration) = 0;
  // Thread-safe.
  virtual void record_witnessed_positions(std::vector<WitnessedPosition> positions) = 0;
  // Call it on the mirrors' thread.
  virtual void receive_message(NodeAddress source, proto::StreamMessage message) = 0;
};

std::unique_ptr<MirrorService> create_mirror_service(const MirrorOptions& options, MirrorSet& views,
                                                     MirrorEnvironment& environment);

}  // namespace interlock::mirror
