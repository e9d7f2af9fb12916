#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>

#include "txn/participant/branch.h"

namespace interlock::txn {

// Learns which programs' shared locks and reservations are usually upgraded later in their
// transaction, and makes those exclusive at once. Two transactions that both hold a lock and both
// upgrade it would deadlock. Not thread-safe.
class UpgradePredictor {
 public:
  // Call it whenever the steps of `branch.round` have been planned. Notes the upgrades among them,
  // and strengthens those that are likely to be upgraded.
  void revise_steps(Branch& branch) const;
  // Learns from a branch that has ended.
  void record_upgrades(const Branch& branch);

 private:
  // By hash of the program: the moving average of whether its lock was upgraded.
  absl::flat_hash_map<std::uint64_t, double> upgrade_ratios_;
};

}  // namespace interlock::txn
