#include "txn/coordinator/id_allocator.h"

#include "base/check.h"
#include "kv/transaction_service.h"

namespace interlock::txn {
namespace {

// If the leader's clock jumps, blocks expire here while gateways still use them.
constexpr std::size_t min_retained_block_count = 1024;

}  // namespace

IdAllocator::IdAllocator(SiteId site, Term term)
    : first_id_(to_integer(make_transaction_id(site, term, 0))),
      end_id_(first_id_ + get_id_count(term)),
      reserve_id_count_(get_id_count(term) / 16) {
  CHECK(term <= max_term);
}

std::optional<TransactionId> IdAllocator::issue_block(TimePoint now) {
  while (blocks_.size() > min_retained_block_count && blocks_.front().expiry <= now) {
    blocks_.pop_front();
    first_id_ += id_block_size;
  }
  const std::uint64_t block_start = get_next_id();
  if (block_start == end_id_) return std::nullopt;
  blocks_.push_back({now + id_block_lifetime + kv::transaction_timeout});
  return TransactionId{block_start};
}

bool IdAllocator::claim_id(TransactionId id) {
  if (to_integer(id) < first_id_ || is_future_id(id)) return false;
  const std::uint64_t offset = to_integer(id) - first_id_;
  auto is_claimed = blocks_[offset / id_block_size].is_claimed[offset % id_block_size];
  if (is_claimed) return false;
  is_claimed = true;
  return true;
}

bool IdAllocator::is_nearly_exhausted() const {
  return end_id_ - get_next_id() < reserve_id_count_;
}

}  // namespace interlock::txn
