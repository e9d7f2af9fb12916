#include "sql/execute/lock_recording_view.h"

#include <algorithm>

#include "base/serialization.h"

namespace interlock::sql {

std::string LockRecordingView::encode_locks() const {
  return recorded_.locks().empty() ? std::string() : serialize_message(recorded_);
}

bool LockRecordingView::read_row(std::string_view key, kv::Access access, std::string& row) {
  const bool is_present = view_.read_row(key, access, row);
  if (is_present && is_recorded(key, access)) add_lock(key);
  return is_present;
}

bool LockRecordingView::claim_row(std::string_view key, kv::Access access, std::string& row) {
  const bool is_claimed = view_.claim_row(key, access, row);
  if (is_claimed && is_recorded(key, access)) add_lock(key);
  return is_claimed;
}

void LockRecordingView::refuse_waits() {
  recorded_.set_refuses_waits(true);
  view_.refuse_waits();
}

bool LockRecordingView::is_recorded(std::string_view key, kv::Access access) const {
  return access.covers(kv::Access::for_update) &&
         std::ranges::count(key_prefixes_, key.substr(0, kv::key_space_size)) != 0;
}

proto::Lock& LockRecordingView::add_lock(std::string_view key) {
  proto::Lock& lock = *recorded_.add_locks();
  lock.set_key(std::string(key));
  kv::set_access(lock, kv::Access::for_update);
  return lock;
}

// The rest of `range` needs no lock elsewhere, because an insert must lock this copy too.
void LockRecordingView::record_scan(ScanFunction scan, const kv::KeyRange& range, kv::Access access,
                                    kv::ScanOrder order, kv::RowVisitor visitor) {
  if (!is_recorded(range.begin, access)) return (view_.*scan)(range, access, order, visitor);
  std::string min_key;
  std::string max_key;
  (view_.*scan)(range, access, order, [&](std::string_view key, std::string_view row) {
    if (min_key.empty() || key < min_key) min_key = key;
    if (key > max_key) max_key = key;
    return visitor(key, row);
  });
  if (!min_key.empty()) add_lock(min_key).set_end_key(max_key + '\0');
}

}  // namespace interlock::sql
