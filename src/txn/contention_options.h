#pragma once

#include "base/time.h"

namespace interlock::txn {

// The mechanisms of docs/contention.md. Each switch exists to measure or demonstrate its effect;
// journal/progress.md has what each gains.
struct ContentionOptions {
  bool is_priority_enabled = true;
  // A retry has priority once its first attempt started this long ago.
  Duration priority_age = 300ms;
  bool remembers_locks = true;
  bool learns_upgrades = true;
  bool caches_rows = true;
  bool sends_timeout_notices = true;
  bool delays_home_part = true;  // See journal/lock_scheduling.md.
  // Replaces timeouts: a waiter aborts every younger holder, and waits for the older ones. It has
  // no setting, and is only the baseline of docs/tuning.md. See journal/tuner_backlog.md.
  bool uses_wound_wait = false;
};

}  // namespace interlock::txn
