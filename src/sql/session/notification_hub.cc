#include "sql/session/notification_hub.h"

#include <utility>

#include "base/serialization.h"
#include "kv/site_calls.h"
#include "sql/session/engine.h"

namespace interlock::sql {

NotificationHub& NotificationHub::get_hub(Engine& engine) {
  if (!engine.notification_hub) engine.notification_hub = std::make_shared<NotificationHub>(engine);
  return *engine.notification_hub;
}

void NotificationHub::subscribe(const std::string& channel, std::uint32_t process_id,
                                Subscriber& subscriber) {
  const auto [entry, is_new] = subscribers_.try_emplace(channel);
  entry->second[process_id] = &subscriber;
  if (!is_new) return;
  // The outstanding calls would pass over the channel's notifications.
  for (const auto& [site, reader] : readers_) poll_site(site);
}

void NotificationHub::unsubscribe(const std::string& channel, std::uint32_t process_id) {
  const auto entry = subscribers_.find(channel);
  entry->second.erase(process_id);
  if (entry->second.empty()) subscribers_.erase(entry);
  if (subscribers_.empty()) readers_.clear();
}

void NotificationHub::add_site(SiteId site, const proto::NotificationPosition& position) {
  if (readers_.try_emplace(site, SiteReader{position}).second) poll_site(site);
}

void NotificationHub::read_page(SiteId site, const proto::NotificationRequest& request,
                                std::function<void(Result<proto::NotificationPage>)> on_page) {
  proto::SiteCall call;
  call.set_site(site);
  call.set_name(std::string(kv::site_call::read_notifications));
  call.add_arguments(serialize_message(request));
  engine_.transactions.call_site(
      std::move(call), [on_page = std::move(on_page)](Result<proto::TextTable> table) {
        if (!table.has_value()) return on_page(std::move(table.error()));
        proto::NotificationPage page;
        if (table->rows_size() != 1 || table->rows(0).values_size() != 1 ||
            !parse_message(table->rows(0).values(0), page)) {
          return on_page(Error(error_code::data_corrupted, "a NotificationPage is malformed"));
        }
        on_page(std::move(page));
      });
}

void NotificationHub::poll_site(SiteId site) {
  SiteReader& reader = readers_.at(site);
  reader.call_number = ++call_count_;
  reader.retry_timer = {};
  proto::NotificationRequest request;
  *request.mutable_position() = reader.position;
  for (const auto& [channel, subscribers] : subscribers_) request.add_channels(channel);
  read_page(site, request, [this, site, number = call_count_](auto page) {
    const auto current = readers_.find(site);
    if (current != readers_.end() && current->second.call_number == number)
      receive_page(site, std::move(page));
  });
}

void NotificationHub::receive_page(SiteId site, Result<proto::NotificationPage> page) {
  constexpr Duration retry_interval = 200ms;
  const SiteSet sites = engine_.transactions.get_connected_sites();
  for (const SiteId added_site : sites) add_site(added_site, {});
  if (!page.has_value() && sites.contains(site)) {
    readers_.at(site).retry_timer =
        engine_.start_timer(retry_interval, [this, site] { poll_site(site); });
    return;
  }
  if (!page.has_value() || page->has_gap()) {
    for (const auto& [channel, subscribers] : subscribers_) {
      for (const auto& [process_id, subscriber] : subscribers) subscriber->receive_gap(site);
    }
  }
  if (!page.has_value()) {
    readers_.erase(site);
    return;
  }
  for (proto::Notification& received : *page->mutable_notifications()) {
    const auto entry = subscribers_.find(received.channel());
    if (entry == subscribers_.end()) continue;
    const auto notification = std::make_shared<const proto::Notification>(std::move(received));
    for (const auto& [process_id, subscriber] : entry->second)
      subscriber->receive_notification(site, notification);
  }
  readers_.at(site).position = page->position();
  poll_site(site);
}

}  // namespace interlock::sql
