#include "sql/session/session_changes.h"

namespace interlock::sql {

void SessionChanges::prepare_change() {
  if (earlier_settings_) return;
  earlier_settings_ = settings_.take_snapshot();
  earlier_lock_count_ = locks_.get_lock_count();
}

bool SessionChanges::undo_changes() {
  if (has_released_lock_) return false;
  if (!earlier_settings_) return true;
  settings_.restore_snapshot(earlier_settings_);
  locks_.release_later_locks(earlier_lock_count_);
  keep_changes();
  return true;
}

void SessionChanges::keep_changes() {
  earlier_settings_.reset();
  has_released_lock_ = false;
}

}  // namespace interlock::sql
