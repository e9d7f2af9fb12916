#include "txn/coordinator/remembered_locks.h"

#include <algorithm>
#include <utility>

#include "base/serialization.h"
#include "kv/key_range.h"

namespace interlock::txn {
namespace {

using proto::ReportedLock;

// Returns the mode in which a transaction that needs all of `report` never has to upgrade `lock`.
ReportedLock::Mode find_strongest_mode(const ReportedLock& lock, const proto::LockReport& report) {
  if (lock.mode() == ReportedLock::VERSION) return lock.mode();
  const bool is_upgraded = std::ranges::any_of(report.locks(), [&](const ReportedLock& other) {
    return other.mode() != lock.mode() && other.mode() != ReportedLock::VERSION &&
           kv::have_common_key(lock.key(), lock.end_key(), other.key(), other.end_key());
  });
  // A reservation cannot be requested without its deltas.
  const bool is_stalled_reservation = lock.is_stalled() && lock.mode() == ReportedLock::RESERVATION;
  return is_upgraded || is_stalled_reservation ? ReportedLock::EXCLUSIVE : lock.mode();
}

void add_lock(const ReportedLock& lock, ReportedLock::Mode mode, proto::Operation& operation) {
  if (mode == ReportedLock::RESERVATION) return;
  if (mode == ReportedLock::VERSION) return operation.add_version_checks()->set_key(lock.key());
  proto::Lock& added = *operation.add_locks();
  added.set_key(lock.key());
  added.set_end_key(lock.end_key());
  added.set_is_exclusive(mode == ReportedLock::EXCLUSIVE);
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
    const ReportedLock::Mode mode = find_strongest_mode(lock, report);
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
