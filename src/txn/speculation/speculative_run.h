#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "kv/key_space_set.h"
#include "kv/operation_executor.h"
#include "mvcc/snapshot.h"
#include "proto/operation.pb.h"
#include "txn/speculation/recent_writes.h"

namespace interlock::txn {

// What a transaction's speculative operations did to one row.
struct SpeculativeRow {
  enum class State {
    reserved,   // Only `reservations` apply, to a row of the snapshot.
    written,    // `row` replaces it.
    uncertain,  // What was written depends on a pending change, so no operation may read it.
  };
  State state = State::reserved;
  std::optional<std::string> row;  // nullopt if it is erased.
  std::vector<proto::Reservation> reservations;
};
using SpeculativeWrites = absl::btree_map<std::string, SpeculativeRow, std::less<>>;

// The rows of version checks that have no conflict in one snapshot. Every operation reads one.
using VersionRows = absl::flat_hash_map<std::string, std::string>;

// What the home site knows about one site's rows. A *pending change* is a conflict of `snapshot`,
// or one of `recent_writes` above its timestamp.
struct SpeculationSource {
  const mvcc::Snapshot& snapshot;
  const kv::KeySpaceSet& key_spaces;  // The snapshot is right only for these.
  const RecentWrites& recent_writes;
  VersionRows& version_rows;  // A cache, which belongs to `snapshot`.
};

// Why a statement does not speculate.
enum class SpeculationRefusal {
  unavailable,     // A mirror is missing or lags, or the table has none.
  pending_change,  // The result depends on one.
  negative,        // It is an error, or has no rows.
  large,
  retry,
  losing,  // Validation has often failed for the statement or the row.
};
inline constexpr std::size_t speculation_refusal_count = 6;

// Runs `operation` on the snapshot under `writes`, and adds its own writes to them. The result
// stands only if it is the same with and without each pending change to what the operation reads.
// Subtracts the work from `budget`. After a refusal, `writes` is unspecified.
std::optional<SpeculationRefusal> run_speculatively(const proto::Operation& operation,
                                                    const SpeculationSource& source,
                                                    kv::OperationExecutor& executor,
                                                    SpeculativeWrites& writes, kv::Work& budget,
                                                    proto::OperationResult& result);

}  // namespace interlock::txn
