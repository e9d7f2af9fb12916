#include "txn/outbox.h"

namespace interlock::txn {

bool Outbox::take_messages(
    SiteMask sites, TimePoint now,
    absl::FunctionRef<void(SiteId, proto::SiteMessage, bool is_bulk)> consume) {
  bool has_taken = false;
  for (SiteId site = 1; site < messages_.size(); ++site) {
    if ((sites & get_site_bit(site)) == 0 || send_times_[site] > now) continue;
    send_times_[site] = TimePoint::max();
    has_taken = true;
    consume(site, std::exchange(messages_[site], {}), false);
  }
  if (bulk_messages_.empty()) return has_taken;
  for (auto& [site, message] : std::exchange(bulk_messages_, {})) {
    if ((sites & get_site_bit(site)) == 0) {
      bulk_messages_.emplace_back(site, std::move(message));
      continue;
    }
    has_taken = true;
    consume(site, std::move(message), true);
  }
  return has_taken;
}

}  // namespace interlock::txn
