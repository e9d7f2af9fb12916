#pragma once

#include <cstddef>
#include <memory>
#include <mutex>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "kv/sealed_writes.h"
#include "kv/write_batch.h"
#include "proto/records.pb.h"

namespace interlock::mvcc {

// What a transaction does to one key: a put, an erase, or the deltas of a reservation.
struct Change {
  kv::Write write;
  const proto::Reservation* reservation = nullptr;  // If set, only write.key applies.
};

// One transaction's writes at one site, as they were logged. Most are never read again, so they are
// decoded on first use. Immutable and thread-safe.
class WriteSet {
 public:
  struct Contents {
    std::vector<Change> changes;  // In key order.
    std::vector<kv::Write> erased_ranges;
    proto::LoggedLocks locks;
  };

  // The row that `sealed.writes` may have for a reserved key is ignored: reservations commit in
  // arrival order, so that row can include deltas with a later timestamp.
  WriteSet(TransactionId transaction_id, LogicalTime vote_time, kv::SealedWrites sealed_writes)
      : id(transaction_id), vote(vote_time), sealed(std::move(sealed_writes)) {}

  const Contents& get_contents() const;
  std::size_t get_byte_count() const {
    return sizeof(WriteSet) + sealed.writes.size() + sealed.locks.size();
  }

  const TransactionId id;
  // The site's clock when it logged these writes: a lower bound of the commit timestamp.
  const LogicalTime vote;
  const kv::SealedWrites sealed;

 private:
  mutable std::once_flag decode_flag_;
  mutable std::unique_ptr<Contents> contents_;
};

struct Version {
  std::shared_ptr<const WriteSet> writes;
  LogicalTime timestamp = 0;  // 0 while the transaction is undecided.
};

}  // namespace interlock::mvcc
