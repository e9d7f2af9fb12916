#include "txn/coordinator/commit_delivery.h"

namespace interlock::txn {

void CommitDelivery::deliver_commit(TransactionId id, SiteSet prepared_sites,
                                    LogicalTime timestamp) {
  if (!prepared_sites.empty()) send_commit(id, deliveries_[id] = {prepared_sites, timestamp});
}

void CommitDelivery::send_commit(TransactionId id, Delivery& delivery) {
  delivery.resend_time = context_.now + probe_delay;
  for (const SiteId site : delivery.pending_sites) {
    proto::Decision& decision = *context_.outbox.get_message(site).add_decisions();
    decision.set_transaction_id(to_integer(id));
    decision.set_outcome(proto::OUTCOME_COMMIT);
    decision.set_timestamp(delivery.timestamp);
  }
}

void CommitDelivery::receive_acknowledgement(SiteId source, TransactionId id) {
  const auto found = deliveries_.find(id);
  if (found == deliveries_.end()) return;
  found->second.pending_sites.erase(source);
  if (!found->second.pending_sites.empty()) return;
  deliveries_.erase(found);
  context_.log.append_acknowledgement(id);
}

void CommitDelivery::sweep_timeouts() {
  for (auto& [id, delivery] : deliveries_) {
    if (context_.now >= delivery.resend_time) send_commit(id, delivery);
  }
}

void CommitDelivery::schedule_resend(SiteId site) {
  for (auto& [id, delivery] : deliveries_) {
    if (delivery.pending_sites.contains(site)) delivery.resend_time = context_.now;
  }
}

void CommitDelivery::forget_site(SiteId site) {
  std::vector<TransactionId> ids;
  ids.reserve(deliveries_.size());
  for (const auto& [id, delivery] : deliveries_) ids.push_back(id);
  for (const TransactionId id : ids) receive_acknowledgement(site, id);
}

}  // namespace interlock::txn
