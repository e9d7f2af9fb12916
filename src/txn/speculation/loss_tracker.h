#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>

#include "base/ids.h"
#include "base/time.h"
#include "proto/operation.pb.h"

namespace interlock::txn {

struct OperationSignature {
  OperationSignature(SiteId site, const proto::Operation& operation);

  std::uint64_t program_hash;
  std::uint64_t row_hash;  // Of the program, the site and the first key.
};

// Learns for which statements and rows validation fails so often that locking first is faster. Only
// performance depends on it. Not thread-safe. Reads no clock.
class LossTracker {
 public:
  bool is_losing(const OperationSignature& signature, TimePoint now) const;
  void record_success(const OperationSignature& signature);
  void record_failure(const OperationSignature& signature, TimePoint now);
  void remove_expired_entries(TimePoint now);

 private:
  // Speculation is off until `end_time`. A suspension that soon follows another lasts longer.
  struct Suspension {
    TimePoint end_time;
    Duration duration{};

    void renew(TimePoint now);
    bool has_expired(TimePoint now) const;
  };
  struct Program {
    double failure_ratio = 0;
    Suspension suspension;
  };

  absl::flat_hash_map<std::uint64_t, Program> programs_;
  absl::flat_hash_map<std::uint64_t, Suspension> rows_;
};

}  // namespace interlock::txn
