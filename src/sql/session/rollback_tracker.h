#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>

#include "base/ids.h"
#include "kv/round.h"
#include "proto/operation.pb.h"

namespace interlock::sql {

// Tells the sites' undo logs about a session's savepoints, with no message of its own.
//
// Savepoints are numbered in ascending order, and each part carries the newest number. To roll back
// to savepoint n is then to undo every part with a number of at least n. Only the transaction can
// see its writes, so a site need not undo them until its next part, or the commit.
class RollbackTracker {
 public:
  // Returns a number that is not 0.
  std::uint64_t add_savepoint();
  std::uint64_t get_last_savepoint() const { return last_savepoint_; }
  void release_savepoints() { has_savepoints_ = false; }
  bool has_savepoints() const { return has_savepoints_; }

  void roll_back_to_savepoint(std::uint64_t savepoint);
  // The attempt has ended, so its sites have nothing to undo. The savepoints remain.
  void reset_sites() { sites_.clear(); }

  // Call it for each round that is sent. It may append parts without operations to a commit round.
  void annotate_round(kv::Round& round, bool may_write);

 private:
  struct SiteState {
    std::uint64_t newest_savepoint = 0;    // Of the parts that may have written.
    std::uint64_t rollback_savepoint = 0;  // Not yet sent; 0 for none.
  };

  std::uint64_t last_savepoint_ = 0;
  bool has_savepoints_ = false;
  absl::btree_map<SiteId, SiteState> sites_;
};

}  // namespace interlock::sql
