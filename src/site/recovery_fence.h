#pragma once

#include "base/ids.h"
#include "kv/operation_executor.h"
#include "kv/recovery_status.h"
#include "kv/row_store.h"

namespace interlock::site {

// Tells from this node's rows whether its site has recovered from the loss of its log. Until then
// the catalog, the sequences and the global keys may be outdated, and the recovery could discard
// what clients write. Not thread-safe.
class RecoveryFence {
 public:
  // Both arguments must outlive it.
  RecoveryFence(const kv::OperationExecutor& executor, const kv::RowReader& rows)
      : executor_(executor), rows_(rows) {}

  // `term` is that of the site's last loss, or 0. It reads no row once that recovery is complete.
  kv::RecoveryStatus get_status(Term term) const {
    if (term == 0 || term == completed_term_) return {};
    kv::RecoveryStatus status = executor_.read_recovery_status(term.get_value(), rows_);
    if (status.state == kv::RecoveryState::complete) completed_term_ = term;
    return status;
  }

 private:
  const kv::OperationExecutor& executor_;
  const kv::RowReader& rows_;
  mutable Term completed_term_ = 0;
};

}  // namespace interlock::site
