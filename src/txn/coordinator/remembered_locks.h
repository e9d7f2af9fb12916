#pragma once

#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "proto/gateway.pb.h"
#include "proto/lock_report.pb.h"

namespace interlock::txn {

// The locks that the earlier attempts of a transaction reached. Its next attempt requests them in
// its first round, so it does not collect them one by one while others collect them in another
// order. A wrong prediction locks rows that the attempt does not use, and LockWaits skips those
// that stay locked.
class RememberedLocks {
 public:
  // Replaces the locks at `site` by those of `encoded_report`, a proto::LockReport, unless it is
  // empty.
  void record_report(SiteId site, std::string_view encoded_report);

  // Each part has one operation, without a program.
  const std::vector<proto::EncodedPart>& get_parts() const { return parts_; }
  // Removes the lock to take before all others, if any. While the attempt waits for it, it then
  // blocks nobody.
  std::optional<proto::EncodedPart> take_stalled_lock();

 private:
  std::vector<proto::EncodedPart> parts_;
  std::optional<proto::EncodedPart> stalled_lock_;
};

}  // namespace interlock::txn
