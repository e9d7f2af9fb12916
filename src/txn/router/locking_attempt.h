#pragma once

#include <cstdint>
#include <functional>

#include "base/ids.h"
#include "proto/gateway.pb.h"

namespace interlock::txn {

// A transaction as its coordinator knows it: the rounds that run under locks, and the commit.
// Destroying it aborts it, unless its commit round was sent, and drops its callback.
class LockingAttempt {
 public:
  virtual ~LockingAttempt() = default;

  // As kv::Transaction::run_round(). A reply with an error has ended the attempt. Unless
  // `has_new_operations`, that of a commit may lack the results, which would be empty.
  virtual void run_round(proto::RoundRequest request, bool has_new_operations,
                         std::function<void(proto::RoundReply)> on_reply) = 0;
  // Both make the running round fail with 57014, unless it has committed. The second keeps the
  // attempt, whose round must have has_savepoint, and may still succeed.
  virtual void cancel() = 0;
  virtual void interrupt() = 0;
  // As in kv::Transaction.
  virtual void set_catalog_listener(std::function<void()> listener) = 0;
  virtual void accept_catalog(std::uint64_t version) = 0;
  // The client gets a retryable error. Ending the attempt then leaves its age to the retry.
  virtual void expect_retry() = 0;

  virtual TransactionId get_id() const = 0;
};

}  // namespace interlock::txn
