#include "sql/session/rollback_tracker.h"

#include <utility>

namespace interlock::sql {

std::uint64_t RollbackTracker::add_savepoint() {
  has_savepoints_ = true;
  return ++last_savepoint_;
}

void RollbackTracker::roll_back_to_savepoint(std::uint64_t savepoint) {
  for (auto& [site, state] : sites_) {
    if (state.newest_savepoint < savepoint) continue;
    state = {.newest_savepoint = savepoint - 1, .rollback_savepoint = savepoint};
  }
}

void RollbackTracker::annotate_round(kv::Round& round, bool may_write) {
  if (!has_savepoints_ && sites_.empty()) return;
  const std::uint64_t savepoint = has_savepoints_ && !round.commit ? last_savepoint_ : 0;
  round.has_savepoint = savepoint != 0;
  for (kv::Part& part : round.parts) {
    SiteState& state = sites_[part.site];
    if (state.rollback_savepoint != 0)
      part.rollback_savepoint = std::exchange(state.rollback_savepoint, 0);
    part.savepoint = savepoint;
    if (may_write) state.newest_savepoint = savepoint;
  }
  if (!round.commit) return;
  for (const auto& [site, state] : sites_) {
    if (state.rollback_savepoint == 0) continue;
    round.get_part(site).rollback_savepoint = state.rollback_savepoint;
  }
}

}  // namespace interlock::sql
