#include "txn/outbox.h"

#include <bit>

namespace interlock::txn {

bool Outbox::take_messages(
    SiteMask sites, absl::FunctionRef<void(SiteId, proto::SiteMessage, bool is_bulk)> consume) {
  SiteMask taken_sites = due_sites_ & sites;
  bool has_taken = taken_sites != 0;
  due_sites_ &= ~sites;
  for (; taken_sites != 0; taken_sites &= taken_sites - 1) {
    const SiteId site = std::countr_zero(taken_sites);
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
