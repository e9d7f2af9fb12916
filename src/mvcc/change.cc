#include "mvcc/change.h"

namespace interlock::mvcc {

kv::ColumnMask get_changed_columns(const Change& change) {
  if (change.write.kind != kv::WriteKind::update) return kv::ColumnMask::all;
  return kv::get_changed_columns(change.write.value).get_all();
}

std::optional<std::string_view> apply_change(const Change& change,
                                             std::optional<std::string_view> row,
                                             const kv::OperationExecutor& executor,
                                             std::string& buffer) {
  if (change.write.kind == kv::WriteKind::put) return change.write.value;
  // The row of an update is absent only if its range is erased, or is not copied yet.
  if (change.write.kind != kv::WriteKind::update || !row) return std::nullopt;
  if (row->data() != buffer.data()) buffer = *row;
  const Version& version = *change.version;
  const kv::CommitStamp stamp = version.timestamp == 0
                                    ? kv::CommitStamp::uncommitted
                                    : kv::CommitStamp{version.timestamp, version.id};
  executor.apply_update(buffer, change.write.value, stamp, kv::ColumnMask::all);
  return buffer;
}

}  // namespace interlock::mvcc
