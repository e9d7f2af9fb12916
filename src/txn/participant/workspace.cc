#include "txn/participant/workspace.h"

namespace interlock::txn {

kv::Access Workspace::get_needed_lock(std::string_view key, kv::Access access) const {
  if (!locks_columns) return access.widen_to_row();
  // The transaction's own assignment hides the committed value, so reading it locks nothing more.
  if (!key.empty() && !writes.get_updates().empty() && !access.covers(kv::Access::shared)) {
    access.reads =
        access.reads - (writes.get_assigned_columns(key) & kv::ColumnMask::unshared_columns);
  }
  return access;
}

}  // namespace interlock::txn
