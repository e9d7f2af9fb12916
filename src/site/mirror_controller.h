#pragma once

#include <optional>
#include <string>
#include <vector>

#include "kv/operation_executor.h"
#include "mirror/mirror_service.h"
#include "proto/operation.pb.h"
#include "site/standby/standby_state.h"
#include "txn/failure_detector.h"

namespace interlock::site {

// Tells a node's mirrors which tables its catalog mirrors, and which nodes lead the other sites.
// Not thread-safe.
class MirrorController {
 public:
  struct Resources {
    SiteId site;
    mirror::MirrorService* mirrors;  // May be null.
    mirror::MirrorSet& views;
    const kv::RowReader& rows;
    kv::OperationExecutor& executor;
    const txn::FailureDetector& failure_detector;
  };

  explicit MirrorController(const Resources& resources) : resources_(resources) {}

  bool is_update_due(TimePoint now) const {
    return resources_.mirrors != nullptr && now >= next_update_time_;
  }
  // The rows must be current. `relay_node` is as in mirror::MirrorConfiguration.
  void update_mirrors(TimePoint now, bool is_leader, NodeId relay_node,
                      bool has_mirrors_on_followers);
  // Call it once `entry` is applied to `standby`.
  void report_witnessed_positions(const proto::EntryPayload& entry,
                                  const StandbyState& standby) const;
  // True if this node's clients have recently read its views.
  bool has_demand(TimePoint now) const { return now < demand_end_time_; }
  // False only if this node's catalog is known to mirror no table.
  bool may_have_mirrored_tables() const {
    return resources_.mirrors != nullptr && (!catalog_version_ || !key_spaces_.empty());
  }
  // True until this node has a complete copy of each healthy site that it follows.
  bool is_building_mirrors() const;
  // Call it after each change of `versions`, which are the own site's.
  void publish_own_view(const mvcc::VersionStore& versions, bool is_readable) const;
  // Returns the rows of the view interlock_mirrors.
  proto::TextTable get_mirror_rows(TimePoint now) const;

 private:
  const Resources resources_;
  TimePoint next_update_time_;
  TimePoint demand_end_time_;
  bool follows_sources_ = false;
  std::optional<std::uint64_t> catalog_version_;
  std::vector<kv::MirroredTable> tables_;
  kv::KeySpaceSet key_spaces_;  // Of all the tables.
};

}  // namespace interlock::site
