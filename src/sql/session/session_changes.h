#pragma once

#include <cstddef>
#include <memory>

#include "sql/session/advisory_locks.h"
#include "sql/session/settings.h"

namespace interlock::sql {

// The undo log for what the functions of the first undelivered statement have changed in their
// session. No abort reverts those changes, so every repetition of a statement does so first.
class SessionChanges {
 public:
  SessionChanges(Settings& settings, AdvisoryLocks& locks) : settings_(settings), locks_(locks) {}

  // Precedes a change of a setting, or the acquisition of an advisory lock.
  void prepare_change();
  // Another session may take a released advisory lock, so that statement cannot be repeated.
  void record_lock_release() { has_released_lock_ = true; }
  // Returns false, and changes nothing, after record_lock_release().
  bool undo_changes();
  // The statement has been delivered, or has failed for good.
  void keep_changes();

 private:
  Settings& settings_;
  AdvisoryLocks& locks_;
  std::shared_ptr<const Settings::Snapshot> earlier_settings_;  // Null if nothing has changed.
  std::size_t earlier_lock_count_ = 0;
  bool has_released_lock_ = false;
};

}  // namespace interlock::sql
