#pragma once

#include <cstdint>
#include <functional>

#include "base/ids.h"
#include "proto/records.pb.h"
#include "txn/protocol.h"
#include "txn/sealed_writes.h"

namespace interlock::txn {

// A leader's access to its site's log and to the state that the applied records built. Callbacks
// run later, never inside the call, and are dropped when the leader's term ends.
class SiteLog {
 public:
  virtual ~SiteLog() = default;

  // Proposes `record`. Records are numbered and applied in order, so an empty one is a barrier.
  virtual void append_record(proto::Record record, std::function<void()> on_applied) = 0;
  virtual std::uint64_t get_next_record_number() const = 0;
  // Notes in some later entry that every participant has acknowledged the commit of `id`.
  virtual void append_acknowledgement(TransactionId id) = 0;
  // Runs `on_confirmed` once a majority has confirmed this leader, after this call.
  virtual void confirm_leadership(std::function<void()> on_confirmed) = 0;
  // True while the log or the row store cannot keep up with bulk writes.
  virtual bool is_overloaded() const = 0;

  virtual LogicalTime get_clock_bound() const = 0;
  // Returns null unless the prepare of `id` is applied and its decision is not.
  virtual const SealedWrites* find_prepared_writes(TransactionId id) const = 0;
  // For an id of this site. Returns committed, unknown past the retention horizon, and otherwise
  // aborted: the absence of a record, which is final only if nothing can still propose one.
  virtual proto::TransactionStatus get_logged_status(TransactionId id) const = 0;
};

}  // namespace interlock::txn
