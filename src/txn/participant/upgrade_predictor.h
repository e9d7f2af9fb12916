#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>

#include "txn/participant/branch.h"

namespace interlock::txn {

// Learns which programs' locks and reservations are usually upgraded later in their transaction,
// and takes the upgraded mode at once. Two transactions that both hold a lock and both upgrade it
// would deadlock. Adding columns that do not conflict with a lock is no upgrade, unless holding
// them would let a gateway at another site answer the write. Not thread-safe.
class UpgradePredictor {
 public:
  // Call it whenever the steps of `branch.round` have been planned. Notes the upgrades among them,
  // and strengthens those that are likely to be upgraded. `site` is the participant's.
  void revise_steps(Branch& branch, SiteId site) const;
  // Learns from a branch that has ended.
  void record_upgrades(const Branch& branch);

 private:
  struct Prediction {
    double ratio = 0;        // The moving average of whether the lock was upgraded.
    lock::LockMode upgrade;  // The union of those upgrades.
  };

  absl::flat_hash_map<std::uint64_t, Prediction> predictions_;  // By hash of the program.
};

}  // namespace interlock::txn
