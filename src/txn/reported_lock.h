#pragma once

#include "kv/access.h"
#include "proto/lock_report.pb.h"

namespace interlock::txn {

// Returns what `lock` lets its holder do. Only the columns that it reads are valid in lock.row().
inline kv::Access get_access(const proto::ReportedLock& lock) {
  if (lock.read_columns() != 0) {
    return {kv::ColumnMask(lock.read_columns()), kv::ColumnMask(lock.assigned_columns()),
            kv::ColumnMask(lock.added_columns())};
  }
  if (lock.mode() == proto::ReportedLock::RESERVATION) {
    return {.reads = kv::ColumnMask::existence,
            .adds = kv::ColumnMask::all - kv::ColumnMask::existence};
  }
  return lock.mode() == proto::ReportedLock::EXCLUSIVE ? kv::Access::exclusive : kv::Access::shared;
}

}  // namespace interlock::txn
