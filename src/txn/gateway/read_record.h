#pragma once

#include <absl/container/btree_map.h>

#include <cstddef>
#include <cstdint>
#include <vector>

#include "base/ids.h"
#include "proto/operation.pb.h"

namespace interlock::txn {

// What a transaction read before its first write. If it read a snapshot, it may go on to write only
// if the same operations give the same results under locks.
class ReadRecord {
 public:
  // `result` is left unchanged.
  void add_round(proto::Round round, proto::RoundResult& result);

  void mark_incomplete() { is_complete_ = false; }

  // False after a read that failed, or once the operations take too much memory.
  bool is_complete() const { return is_complete_; }
  // Returns a round that repeats every read.
  proto::Round make_round() const;
  // `result`, which is left unchanged, is that of make_round().
  bool has_same_results(proto::RoundResult& result) const;

 private:
  struct SiteReads {
    proto::Part part;
    std::vector<std::uint64_t> result_hashes;
  };

  absl::btree_map<SiteId, SiteReads> sites_;
  std::size_t byte_count_ = 0;
  bool is_complete_ = true;
};

}  // namespace interlock::txn
