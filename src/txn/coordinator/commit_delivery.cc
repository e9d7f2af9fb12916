#include "txn/coordinator/commit_delivery.h"

#include <algorithm>
#include <bit>

namespace interlock::txn {

void CommitDelivery::deliver_commit(TransactionId id, SiteMask prepared_sites,
                                    LogicalTime timestamp) {
  if (prepared_sites == 0) return;
  max_timestamp_ = std::max(max_timestamp_, timestamp);
  send_commit(id, deliveries_[id] = {prepared_sites, timestamp});
}

void CommitDelivery::send_commit(TransactionId id, Delivery& delivery) {
  delivery.resend_time = context_.now + probe_delay;
  for (SiteMask sites = delivery.pending_sites; sites != 0; sites &= sites - 1) {
    proto::Decision& decision =
        *context_.outbox.get_message(std::countr_zero(sites)).add_decisions();
    decision.set_transaction_id(to_integer(id));
    decision.set_outcome(proto::OUTCOME_COMMIT);
    decision.set_timestamp(delivery.timestamp);
  }
}

void CommitDelivery::receive_acknowledgement(SiteId source, TransactionId id) {
  const auto found = deliveries_.find(id);
  if (found == deliveries_.end()) return;
  found->second.pending_sites &= ~get_site_bit(source);
  if (found->second.pending_sites != 0) return;
  deliveries_.erase(found);
  context_.log.append_acknowledgement(id);
}

void CommitDelivery::sweep_timeouts() {
  for (auto entry = deliveries_.begin(); removed_sites_ != 0 && entry != deliveries_.end();) {
    entry->second.pending_sites &= ~removed_sites_;
    if (entry->second.pending_sites != 0) {
      ++entry;
      continue;
    }
    context_.log.append_acknowledgement(entry->first);
    entry = deliveries_.erase(entry);
  }
  for (auto& [id, delivery] : deliveries_) {
    if (context_.now >= delivery.resend_time) send_commit(id, delivery);
  }
}

void CommitDelivery::schedule_resend(SiteId site) {
  for (auto& [id, delivery] : deliveries_) {
    if ((delivery.pending_sites & get_site_bit(site)) != 0) delivery.resend_time = context_.now;
  }
}

}  // namespace interlock::txn
