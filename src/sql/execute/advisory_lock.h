#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "kv/operation_executor.h"

namespace interlock::sql {

// An advisory lock outlives transactions, so it is not a lock of the lock table, but a row that
// lists its holders. Each holds it until an expiry time, which it renews.

struct AdvisoryLockRequest {
  enum class Action : std::uint8_t { acquire = 0, renew = 1, release = 2 };

  Action action = Action::acquire;
  std::string key;
  std::uint64_t session_id = 0;  // The holders of one session do not conflict.
  std::uint64_t holder_id = 0;
  bool is_exclusive = true;
  // Timestamps of the gateway's clock.
  std::uint64_t current_time = 0;
  std::uint64_t expiry_time = 0;
};

// The operation is idempotent. Its row_count is 1 if the holder has the lock afterwards.
proto::Operation make_advisory_lock_operation(const AdvisoryLockRequest& request);

// Throws Error.
proto::OperationResult run_advisory_lock_operation(std::string_view arguments,
                                                   kv::TransactionView& view);

}  // namespace interlock::sql
