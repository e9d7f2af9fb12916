#pragma once

#include <bitset>
#include <cstdint>
#include <deque>
#include <optional>

#include "base/ids.h"
#include "base/time.h"
#include "txn/protocol.h"

namespace interlock::txn {

// Issues the transaction ids of one term in blocks, and lets each id start at most once.
class IdAllocator {
 public:
  IdAllocator(SiteId site, Term term);

  // Returns the first id of a new block, or nullopt if the term has none left.
  std::optional<TransactionId> issue_block(TimePoint now);
  // Returns true the first time for an id of an unexpired block.
  bool claim_id(TransactionId id);

  // True for an id that this term or a later one may yet issue.
  bool is_future_id(TransactionId id) const { return to_integer(id) >= get_next_id(); }
  // True once the site should start a new term.
  bool is_nearly_exhausted() const;

 private:
  struct Block {
    TimePoint expiry;
    std::bitset<id_block_size> is_claimed;
  };

  std::uint64_t get_next_id() const { return first_id_ + blocks_.size() * id_block_size; }

  std::uint64_t first_id_;  // Of blocks_.front().
  const std::uint64_t end_id_;
  const std::uint64_t reserve_id_count_;  // Issued while the term is being ended.
  std::deque<Block> blocks_;
};

}  // namespace interlock::txn
