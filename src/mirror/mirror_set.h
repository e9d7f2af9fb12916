#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>
#include <vector>

#include "base/id_set.h"
#include "base/published.h"
#include "base/time.h"
#include "kv/key_space_set.h"
#include "mvcc/version_view.h"

namespace interlock::mirror {

// One node's copy of another site's mirrored tables, as of the last change that it applied.
struct MirrorStatus {
  bool is_ready() const { return ready_key_spaces != nullptr; }
  // The age of `closed_timestamp`, in real time. It includes the one-way delay.
  Duration get_lag(TimePoint now) const { return now - closed_time; }
  bool is_lagging(TimePoint now) const { return get_lag(now) > one_way_delay + max_extra_lag; }

  static constexpr Duration max_extra_lag = 200ms;

  // The tables and indexes whose copies are complete, and the catalog. Null if nothing is readable.
  std::shared_ptr<const kv::KeySpaceSet> ready_key_spaces;
  // As in mvcc::VersionView. Timestamps from the oldest through the closed one are readable.
  LogicalTime oldest_timestamp = 0;
  LogicalTime closed_timestamp = 0;
  LogicalTime resolved_timestamp = 0;
  TimePoint closed_time;  // When the source closed that timestamp, by this node's clock.
  Duration one_way_delay{};
  std::uint64_t copied_bytes = 0;  // Of existing rows, since this node started.
};

// One site's rows as a node has them at one instant. Immutable.
struct SiteView {
  // For the node's own site, `ready_key_spaces` are those that its catalog mirrors, possibly none.
  MirrorStatus status;
  // For the own site it has all rows. For another it is right for status.ready_key_spaces, and has
  // arbitrary rows elsewhere.
  std::shared_ptr<const mvcc::VersionView> versions;
};

// Where a node's replica and mirrors publish their newest views, for readers on any thread; see
// docs/mirrors.md. No method waits for a publisher's work. Thread-safe.
class MirrorSet {
 public:
  MirrorSet(SiteId own_site, SiteSet sites);

  // The sites with which the node exchanges messages, including its own.
  SiteSet get_sites() const { return sites_.load(std::memory_order_relaxed); }
  void publish_sites(SiteSet sites) { sites_ = sites | SiteSet{own_site_}; }

  // Returns null if nothing of `site`, which may be the own one, is readable. A call is *demand*: a
  // node without any keeps its views only roughly current, and catches up in about a round trip.
  std::shared_ptr<const SiteView> get_view(SiteId site) const;
  // As get_view(), but it is not demand.
  std::shared_ptr<const SiteView> peek_view(SiteId site) const;
  // Calls `on_published` once, when get_view(site) no longer returns `seen_view`: at once, or later
  // on the publisher's thread. So it should only post a task.
  void watch_view(SiteId site, const std::shared_ptr<const SiteView>& seen_view,
                  std::function<void()> on_published) const;
  // Is not demand. The status of the own site is never ready.
  MirrorStatus get_status(SiteId source) const;
  // Returns those of the mirrored tables and the catalog, or none if no table is mirrored. The
  // result is not null, and follows the own site's catalog within configuration_interval.
  std::shared_ptr<const kv::KeySpaceSet> get_mirrored_key_spaces() const {
    return mirrored_key_spaces_.load();
  }

  // `view` is readable if it has versions.
  void publish_view(SiteId site, SiteView view);
  void publish_mirrored_key_spaces(kv::KeySpaceSet key_spaces);
  // Returns whether there was demand since the last call.
  bool take_demand() { return has_demand_.exchange(false); }

 private:
  struct alignas(64) Slot {
    const SiteView* find_readable_view() const { return view->versions ? view.get() : nullptr; }

    std::mutex mutex;  // Guards the other members.
    std::shared_ptr<const SiteView> view = std::make_shared<SiteView>();
    std::vector<std::function<void()>> watchers;
  };

  const SiteId own_site_;
  std::atomic<SiteSet> sites_;
  mutable std::vector<Slot> slots_;  // By SiteId.
  Published<kv::KeySpaceSet> mirrored_key_spaces_;
  mutable std::atomic<bool> has_demand_ = false;
};

}  // namespace interlock::mirror
