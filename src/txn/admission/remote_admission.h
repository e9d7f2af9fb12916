#pragma once

#include <cstdint>
#include <utility>
#include <vector>

#include "txn/admission/admission_queue.h"
#include "txn/protocol.h"

namespace interlock::txn {

// Limits a coordinator's transactions that use an overloaded other site, and no others. Not
// thread-safe. Reads no clock.
class RemoteAdmission {
 public:
  void record_queue_delay(SiteId site, Duration delay, TimePoint now);

  // `sites` are the other sites of the first round. After a true result the caller must call
  // record_end(). After false the transaction waits, until a function below returns or removes it.
  bool try_admit(TransactionId id, SiteMask sites, TimePoint first_start_time, TimePoint now);
  void record_end(SiteMask sites);
  void remove_waiter(TransactionId id);

  // Returns the next waiter that has a free slot, for which the caller must call try_admit() or
  // remove_waiter() before the next call.
  std::optional<TransactionId> take_ready_waiter();
  // Returns each refused transaction with the overloaded site.
  std::vector<std::pair<TransactionId, SiteId>> take_refusals(TimePoint now);
  std::size_t get_waiting_count() const { return waiters_.size(); }

 private:
  struct Waiter {
    SiteId site = 0;
    TimePoint first_start_time;
    TimePoint refusal_time;
  };

  AdmissionQueue& get_queue(SiteId site);

  std::vector<AdmissionQueue> queues_;  // By site.
  absl::btree_map<TransactionId, Waiter> waiters_;
};

}  // namespace interlock::txn
