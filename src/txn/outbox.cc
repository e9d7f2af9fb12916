#include "txn/outbox.h"

namespace interlock::txn {

bool Outbox::take_messages(
    SiteMask sites, TimePoint now,
    absl::FunctionRef<void(SiteId, proto::SiteMessage, bool is_bulk)> consume) {
  bool has_taken = false;
  // They precede the open messages, and `consume` may add more.
  for (std::size_t count = complete_messages_.size(); count > 0; --count) {
    CompleteMessage complete = std::move(complete_messages_.front());
    complete_messages_.pop_front();
    if ((sites & get_site_bit(complete.site)) == 0) {
      complete_messages_.push_back(std::move(complete));
      continue;
    }
    has_taken = true;
    consume(complete.site, std::move(complete.message), complete.is_bulk);
  }
  for (SiteId site = 1; site < messages_.size(); ++site) {
    if ((sites & get_site_bit(site)) == 0 || send_times_[site] > now) continue;
    send_times_[site] = TimePoint::max();
    byte_counts_[site] = 0;
    has_taken = true;
    consume(site, std::exchange(messages_[site], {}), false);
  }
  return has_taken;
}

TimePoint Outbox::get_next_deadline(SiteMask sites) const {
  TimePoint deadline = TimePoint::max();
  for (const CompleteMessage& complete : complete_messages_) {
    if ((sites & get_site_bit(complete.site)) != 0) return TimePoint::min();
  }
  for (SiteId site = 1; site < messages_.size(); ++site) {
    if ((sites & get_site_bit(site)) != 0) deadline = std::min(deadline, send_times_[site]);
  }
  return deadline;
}

}  // namespace interlock::txn
