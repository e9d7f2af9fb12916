#include "txn/coordinator/remembered_locks.h"

#include <algorithm>
#include <utility>

#include "base/serialization.h"
#include "kv/key_range.h"
#include "txn/reported_lock.h"

namespace interlock::txn {
namespace {

using proto::ReportedLock;

// Returns the mode in which a transaction that needs all of `report` never has to upgrade `lock`.
kv::Access find_strongest_mode(const ReportedLock& lock, const proto::LockReport& report) {
  const kv::Access own_mode = get_access(lock);
  kv::Access mode = own_mode;
  for (const ReportedLock& other : report.locks()) {
    if (other.mode() != ReportedLock::VERSION && get_access(other).conflicts_with(own_mode) &&
        kv::have_common_key(lock.key(), lock.end_key(), other.key(), other.end_key())) {
      mode |= get_access(other);
    }
  }
  // A reservation cannot be requested without its deltas.
  if (lock.is_stalled() || mode.conflicts_with_own_reservation()) mode = mode.replace_reservation();
  // A site before cluster version 3 reports a reservation as one of all columns.
  return (mode.assigns | kv::ColumnMask::existence) == kv::ColumnMask::all ? kv::Access::exclusive
                                                                           : mode;
}

void add_lock(const ReportedLock& lock, const kv::Access& mode, proto::Operation& operation) {
  if (lock.mode() == ReportedLock::VERSION)
    return operation.add_version_checks()->set_key(lock.key());
  if (!mode.adds.empty() && !mode.conflicts_with(mode)) return;
  proto::Lock& added = *operation.add_locks();
  added.set_key(lock.key());
  added.set_end_key(lock.end_key());
  kv::set_access(added, mode.omit_reservation());
}

proto::EncodedPart encode_part(SiteId site, proto::Operation operation) {
  proto::EncodedPart encoded;
  encoded.set_site(site);
  encoded.set_lock_count(operation.locks_size());
  proto::Part part;
  *part.add_operations() = std::move(operation);
  encoded.set_part(serialize_message(part));
  return encoded;
}

}  // namespace

void RememberedLocks::record_report(SiteId site, std::string_view encoded_report) {
  proto::LockReport report;
  if (encoded_report.empty() || !parse_message(encoded_report, report)) return;
  std::erase_if(parts_, [site](const proto::EncodedPart& part) { return part.site() == site; });
  proto::Operation operation;
  for (const ReportedLock& lock : report.locks()) {
    const kv::Access mode = find_strongest_mode(lock, report);
    add_lock(lock, mode, operation);
    if (!lock.is_stalled()) continue;
    proto::Operation stalled_operation;
    add_lock(lock, mode, stalled_operation);
    stalled_lock_ = encode_part(site, std::move(stalled_operation));
  }
  if (!operation.locks().empty()) parts_.push_back(encode_part(site, std::move(operation)));
}

std::optional<proto::EncodedPart> RememberedLocks::take_stalled_lock() {
  return std::exchange(stalled_lock_, std::nullopt);
}

}  // namespace interlock::txn
