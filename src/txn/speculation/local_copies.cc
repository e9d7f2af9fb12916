#include "txn/speculation/local_copies.h"

#include <algorithm>
#include <utility>

namespace interlock::txn {

const LocalCopy& LocalCopies::get_copy(SiteId site) {
  const auto* const found = std::ranges::find(copies_, site, &LocalCopy::site);
  if (found != copies_.end()) return *found;
  LocalCopy& copy = copies_.emplace_back(LocalCopy{site});
  // The leader may not know of an added site yet.
  if (first_position_ && std::cmp_less_equal(site.get_value(), first_position_->vote_times_size()))
    copy.view = mirrors_.get_view(site);
  if (!copy.view) return copy;
  const mvcc::VersionView& versions = *copy.view->versions;
  copy.closed_timestamp = versions.get_closed_timestamp();
  if (site != home_site_) {
    copy.is_current = !copy.view->status.is_lagging(now_);
    copy.is_fresh =
        copy.closed_timestamp >= first_position_->vote_times(static_cast<int>(site) - 1);
    return copy;
  }
  // An idle leader logs no closed timestamps, but names one in each position.
  for (const Position* position : {&first_position_, &newest_position_}) {
    if (versions.get_log_index() < (*position)->log_index()) continue;
    copy.closed_timestamp =
        std::max<LogicalTime>(copy.closed_timestamp, (*position)->closed_timestamp());
  }
  copy.is_current = true;
  copy.is_fresh = versions.get_log_index() >= first_position_->log_index();
  return copy;
}

}  // namespace interlock::txn
