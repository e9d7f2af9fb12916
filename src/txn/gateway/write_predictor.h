#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <vector>

#include "proto/operation.pb.h"

namespace interlock::txn {

// Learns which reads belong to transactions that go on to write. Those should wait for their locks,
// because a snapshot would only delay their abort. A wrong prediction costs time, never isolation.
class WritePredictor {
 public:
  // The reads of one transaction.
  struct Reads {
    void add_round(const proto::Round& round);

    std::vector<std::uint64_t> programs;  // Hashes.
    std::uint64_t first_read = 0;         // A hash that also covers the keys.
  };

  // True if every program of `round` has recently preceded a write.
  bool precedes_write(const proto::Round& round) const;
  void record_write(const Reads& reads);
  void record_read_only_commit(const Reads& reads);

  // The transaction could not write because of its snapshot, so its retry must not take one.
  void expect_retry(const Reads& reads);
  // Returns true once after expect_retry(), for a transaction that starts with the same read.
  bool take_expected_retry(const Reads& reads) { return retries_.erase(reads.first_read) != 0; }

 private:
  // By program: the read-only commits that it takes to forget the last write.
  absl::flat_hash_map<std::uint64_t, int> scores_;
  absl::flat_hash_set<std::uint64_t> retries_;
};

}  // namespace interlock::txn
