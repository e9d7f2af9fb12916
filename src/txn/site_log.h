#pragma once

#include <cstdint>
#include <functional>
#include <utility>

#include "base/cluster_version.h"
#include "base/ids.h"
#include "kv/sealed_writes.h"
#include "proto/records.pb.h"
#include "txn/protocol.h"

namespace interlock::txn {

// A leader's access to its site's log and to the state that the applied records built. Callbacks
// run later, never inside the call, and are dropped when the leader's term ends.
class SiteLog {
 public:
  virtual ~SiteLog() = default;

  // Proposes `record`. Records are numbered and applied in order.
  virtual void append_record(proto::Record record, std::function<void()> on_applied) = 0;
  // Runs `on_applied` once every record proposed before this call is applied.
  void append_barrier(std::function<void()> on_applied) {
    proto::Record record;
    record.mutable_barrier();
    append_record(std::move(record), std::move(on_applied));
  }
  // Under survival "standby", a record survives the loss of this region only once another site has
  // *witnessed* it. Otherwise it counts as witnessed when it is applied.
  virtual bool needs_witness() const { return false; }
  virtual void append_witnessed_record(proto::Record record, std::function<void()> on_witnessed) {
    append_record(std::move(record), std::move(on_witnessed));
  }
  // Runs `on_witnessed` once every record proposed before this call is witnessed.
  void wait_for_witness(std::function<void()> on_witnessed) {
    proto::Record record;
    record.mutable_barrier();
    append_witnessed_record(std::move(record), std::move(on_witnessed));
  }
  // Returns the index up to which this leader knows that no takeover can lose an entry.
  virtual LogIndex get_final_index() const { return UINT64_MAX; }
  // Runs `on_final` once get_final_index() has reached `index`, which must be applied. It does so
  // in this call if that is true already.
  virtual void run_when_final(LogIndex /*index*/, std::function<void()> on_final) {
    std::exchange(on_final, nullptr)();
  }
  // In a record's callback, it is the index of that record's entry.
  virtual LogIndex get_applied_index() const { return 0; }
  virtual std::uint64_t get_next_record_number() const = 0;
  // Notes in some later entry that every participant has acknowledged the commit of `id`.
  virtual void append_acknowledgement(TransactionId id) = 0;
  // Runs `on_confirmed` once a majority has confirmed this leader, after this call.
  virtual void confirm_leadership(std::function<void()> on_confirmed) = 0;
  // True while the log or the row store cannot keep up with bulk writes.
  virtual bool is_overloaded() const = 0;
  // Returns false if a transaction must wait before it logs `byte_count`, so that other regions
  // keep up with this log. Otherwise it counts those bytes.
  virtual bool admit_write(std::size_t /*byte_count*/) { return true; }
  // Returns the size of the writes and results that are proposed, but not applied.
  virtual std::size_t get_unapplied_bytes() const = 0;

  // Includes an activation that is only proposed, which every later record follows in the log.
  virtual ClusterVersion get_cluster_version() const = 0;
  virtual LogicalTime get_clock_bound() const = 0;  // The last that is witnessed.
  // True if a commit record with writes, or a prepare with `blocks_reads`, is proposed but not
  // applied, and its timestamp can be up to `timestamp`.
  virtual bool has_unapplied_commit(LogicalTime timestamp) const = 0;
  // Notes in some later entry that every replica should keep `timestamp` readable.
  virtual void append_held_timestamp(LogicalTime timestamp) = 0;
  // Returns null unless the prepare of `id` is applied and its decision is not.
  virtual const kv::SealedWrites* find_prepared_writes(TransactionId id) const = 0;
  // True if `id` has an applied intent, and neither a commit record nor a withdrawal.
  virtual bool has_intent(TransactionId /*id*/) const { return false; }
  // For an id of this site. Returns committed, unknown past the retention horizon, and otherwise
  // aborted: the absence of a record, which is final only if nothing can still propose one. If
  // the log may have lost that record, it returns pending until the sites have resolved such
  // transactions, and then committed or unknown.
  virtual proto::TransactionStatus get_logged_status(TransactionId id) const = 0;
};

}  // namespace interlock::txn
