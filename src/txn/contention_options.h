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
};

}  // namespace interlock::txn
