#pragma once

#include <absl/container/inlined_vector.h>

#include <memory>

#include "base/ids.h"
#include "base/time.h"
#include "mirror/mirror_set.h"
#include "proto/gateway.pb.h"

namespace interlock::txn {

// This node's copy of one site: a mirror, or its own replica.
struct LocalCopy {
  SiteId site = 0;
  std::shared_ptr<const mirror::SiteView> view;  // Null if nothing is readable.
  LogicalTime closed_timestamp = 0;
  bool is_current = false;  // It will close any timestamp of the present soon.
  // It has the commit or the prepare of all that the home site had acknowledged when the
  // transaction began. The home site's own copy also has those of commits that other sites had
  // acknowledged.
  bool is_fresh = false;
};

// What this node has of each site, for one step of one transaction. It may move between threads.
class LocalCopies {
 public:
  using Position = std::shared_ptr<const proto::ReadPosition>;

  // `first_position` was requested after the transaction began. While it is null, no site has a
  // copy. `newest_position` is at least as new.
  LocalCopies(const mirror::MirrorSet& mirrors, SiteId home_site, TimePoint now,
              Position first_position, Position newest_position)
      : mirrors_(mirrors),
        home_site_(home_site),
        now_(now),
        first_position_(std::move(first_position)),
        newest_position_(std::move(newest_position)) {}

  SiteId get_home_site() const { return home_site_; }
  // Every call for `site` returns the same copy. The reference is valid until the next call.
  const LocalCopy& get_copy(SiteId site);

 private:
  const mirror::MirrorSet& mirrors_;
  SiteId home_site_;
  TimePoint now_;
  Position first_position_;
  Position newest_position_;
  absl::InlinedVector<LocalCopy, 4> copies_;
};

}  // namespace interlock::txn
