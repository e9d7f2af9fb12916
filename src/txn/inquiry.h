#pragma once

#include "proto/site.pb.h"
#include "txn/outbox.h"

namespace interlock::txn {

// Sends a decision to `source`, which forwards it if it has only relayed `inquiry`.
inline void answer_inquiry(Outbox& outbox, SiteId source, const proto::Inquiry& inquiry,
                           bool is_committed, LogicalTime timestamp) {
  proto::Decision& decision = *outbox.get_message(source).add_decisions();
  decision.set_transaction_id(inquiry.transaction_id());
  decision.set_outcome(is_committed ? proto::OUTCOME_COMMIT : proto::OUTCOME_ABORT);
  decision.set_timestamp(timestamp);
  if (inquiry.origin_site() != source) decision.set_forward_to(inquiry.origin_site());
}

}  // namespace interlock::txn
