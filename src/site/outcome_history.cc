#include "site/outcome_history.h"

#include "base/check.h"
#include "txn/protocol.h"

namespace interlock::site {
namespace {

constexpr std::size_t block_byte_count = txn::id_block_size / 8;

std::size_t get_byte_index(TransactionId id) { return to_integer(id) % txn::id_block_size / 8; }
char get_bit(TransactionId id) { return static_cast<char>(1 << (to_integer(id) % 8)); }

}  // namespace

void OutcomeHistory::record_commit(TransactionId id) {
  if (to_integer(id) < horizon_) return;
  std::string& bits = committed_bits_[txn::get_block_start(id)];
  bits.resize(block_byte_count);
  bits[get_byte_index(id)] |= get_bit(id);
  if (committed_bits_.size() <= max_block_count) return;
  horizon_ = committed_bits_.begin()->first + txn::id_block_size;
  committed_bits_.erase(committed_bits_.begin());
}

proto::TransactionStatus OutcomeHistory::get_status(TransactionId id) const {
  if (to_integer(id) < horizon_) return proto::TRANSACTION_UNKNOWN;
  const auto block = committed_bits_.find(txn::get_block_start(id));
  return block != committed_bits_.end() && (block->second[get_byte_index(id)] & get_bit(id)) != 0
             ? proto::TRANSACTION_COMMITTED
             : proto::TRANSACTION_ABORTED;
}

void OutcomeHistory::save_state(proto::SiteState& state) const {
  state.set_outcome_horizon(horizon_);
  for (const auto& [first_id, bits] : committed_bits_) {
    proto::OutcomeBlock& block = *state.add_outcome_blocks();
    block.set_first_id(first_id);
    block.set_committed_bits(bits);
  }
}

void OutcomeHistory::restore_state(const proto::SiteState& state) {
  horizon_ = state.outcome_horizon();
  committed_bits_.clear();
  for (const proto::OutcomeBlock& block : state.outcome_blocks()) {
    CHECK(block.committed_bits().size() == block_byte_count);
    committed_bits_.emplace(block.first_id(), block.committed_bits());
  }
}

}  // namespace interlock::site
