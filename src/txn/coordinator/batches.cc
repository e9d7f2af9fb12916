// The methods of Coordinator that run the batches of OperationBatcher. These have no gateway.

#include <utility>

#include "kv/transaction_service.h"
#include "txn/coordinator/coordinator.h"
#include "txn/errors.h"

namespace interlock::txn {

std::optional<TransactionId> Coordinator::allocate_batch_id() {
  if (next_batch_id_ % id_block_size == 0 || context_.now >= batch_id_expiry_) {
    const std::optional<TransactionId> first_id = ids_.issue_block(context_.now);
    if (!first_id) return std::nullopt;
    next_batch_id_ = to_integer(*first_id);
    batch_id_expiry_ = context_.now + id_block_lifetime;
  }
  return TransactionId{next_batch_id_++};
}

void Coordinator::start_batches() {
  while (batcher_.has_ready_batch()) {
    OperationBatcher::Batch batch = batcher_.take_batch();
    const std::optional<TransactionId> id = allocate_batch_id();
    if (!id) {
      batcher_.finish_batch(batch.queue_name, make_leader_change_error(context_.site));
      continue;
    }
    proto::RoundRequest request;
    request.set_transaction_id(to_integer(*id));
    request.set_round_number(1);
    request.set_commit(true);
    request.set_remaining_us(kv::transaction_timeout.count());
    proto::EncodedPart& part = *request.add_parts();
    part.set_site(context_.site);
    part.set_part(std::move(batch.part));
    batch_queue_names_.emplace(*id, std::move(batch.queue_name));
    receive_round({}, std::move(request), /*is_maintenance=*/false);
    find_transaction(*id)->is_batch = true;
  }
}

void Coordinator::finish_batch(const Transaction& transaction, const Result<std::string>& result) {
  batcher_.finish_batch(batch_queue_names_.extract(transaction.id).mapped(), result);
}

}  // namespace interlock::txn
