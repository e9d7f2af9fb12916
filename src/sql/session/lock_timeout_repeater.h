#pragma once

#include <optional>

#include "base/error.h"

namespace interlock::sql {

class Session;

// Decides whether a session runs a transaction again after a lock timeout, in place of its client.
// The coordinator sees a retry on the same connection, which gets its priority and backoff.
class LockTimeoutRepeater {
 public:
  // A transaction that is still open at the start of a batch has answered an earlier one.
  void begin_batch() { is_first_batch_ = false; }
  void begin_transaction() { *this = {}; }

  // `error` has ended the session's statements. If it is the deadline of a repeated transaction, it
  // becomes the last lock timeout, which names the row and its holder.
  bool should_repeat(Session& session, Error& error);

 private:
  bool is_first_batch_ = true;
  std::optional<Error> last_timeout_;
};

}  // namespace interlock::sql
