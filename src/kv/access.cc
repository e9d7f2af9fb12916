#include "kv/access.h"

#include "proto/operation.pb.h"

namespace interlock::kv {

const char* get_access_name(const Access& access) {
  if (access.conflicts_with(access)) return "exclusive";
  if (!access.adds.empty()) return "reservation";
  return access.is_read_only() ? "shared" : "assignment";
}

Access get_access(const proto::Lock& lock) {
  if (lock.read_columns() == 0) return lock.is_exclusive() ? Access::exclusive : Access::shared;
  return {ColumnMask(lock.read_columns()), ColumnMask(lock.assigned_columns()),
          ColumnMask(lock.added_columns())};
}

void set_access(proto::Lock& lock, const Access& access) {
  lock.set_is_exclusive(!access.is_read_only());
  const Access masks = access == Access::shared || access == Access::exclusive ? Access() : access;
  lock.set_read_columns(masks.reads.get_bits());
  lock.set_assigned_columns(masks.assigns.get_bits());
  lock.set_added_columns(masks.adds.get_bits());
}

}  // namespace interlock::kv
