// What holds for a coordinator between any two events. The simulation checks it after each.
#include <algorithm>

#include "base/check.h"
#include "txn/coordinator/coordinator.h"

namespace interlock::txn {

void Coordinator::check_invariants() const {
  std::size_t admitted_count = 0;
  for (const auto& [id, transaction] : transactions_) {
    CHECK(transaction->id == id);
    CHECK(get_home_site(id) == context_.site);
    CHECK(get_home_term(id) == context_.term);
    CHECK(!ids_.is_future_id(id));
    const Phase phase = transaction->phase;
    // A transaction ends when its commit record is applied and final.
    CHECK((context_.log.get_logged_status(id) == proto::TRANSACTION_COMMITTED) ==
          (phase == Phase::provisional));
    CHECK(phase != Phase::provisional || context_.log.needs_witness());
    CHECK((phase == Phase::queued) == (transaction->serial == 0));
    if (phase == Phase::queued) {
      CHECK(transaction->sites.empty());
      continue;
    }
    ++admitted_count;
    // Participants refuse the requests of serials below the watermark.
    CHECK(running_serials_.contains(transaction->serial));
    if (phase == Phase::executing || phase == Phase::withdrawing) continue;

    // A result or a commit needs every reply, and every lock guaranteed at the timestamp.
    CHECK(transaction->timestamp <= context_.log.get_clock_bound());
    for (const SiteState& site : transaction->sites) {
      CHECK(!site.is_reply_pending);
      CHECK(site.site == context_.site || transaction->timestamp <= site.lease);
    }
  }
  CHECK(admitted_count == running_serials_.size());
}

}  // namespace interlock::txn
