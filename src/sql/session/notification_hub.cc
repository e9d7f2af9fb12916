#include "sql/session/notification_hub.h"

#include <algorithm>
#include <utility>

#include "base/serialization.h"
#include "kv/notification_key.h"
#include "kv/site_calls.h"
#include "sql/session/engine.h"

namespace interlock::sql {

NotificationHub& NotificationHub::get_hub(Engine& engine) {
  if (!engine.notification_hub) engine.notification_hub = std::make_shared<NotificationHub>(engine);
  return *engine.notification_hub;
}

NotificationHub::NotificationHub(Engine& engine)
    : engine_(engine), bucket_sizes_(kv::channel_bucket_count) {}

void NotificationHub::subscribe(const std::string& channel, std::uint32_t process_id,
                                Subscriber& subscriber) {
  const auto [entry, is_new] = channels_.try_emplace(channel);
  entry->second.subscribers[process_id] = &subscriber;
  if (!is_new) return;
  entry->second.first_call_number = call_count_ + 1;
  ++bucket_sizes_[kv::get_channel_bucket(channel)];
  if (!readers_.empty()) schedule_polls();
}

// A site keeps a superseded call for up to 1 s, so their rate bounds its memory.
void NotificationHub::schedule_polls() {
  poll_timer_ = engine_.timers.start_timer(next_poll_time_, [this] {
    constexpr Duration min_poll_interval = 10ms;
    next_poll_time_ = engine_.environment.get_time() + min_poll_interval;
    for (const auto& [site, reader] : readers_) poll_site(site);
  });
}

void NotificationHub::confirm_channel(const std::string& channel) {
  min_call_number_ = std::max(min_call_number_, channels_.at(channel).first_call_number);
}

void NotificationHub::unsubscribe(const std::string& channel, std::uint32_t process_id) {
  const auto entry = channels_.find(channel);
  entry->second.subscribers.erase(process_id);
  if (!entry->second.subscribers.empty()) return;
  --bucket_sizes_[kv::get_channel_bucket(channel)];
  channels_.erase(entry);
  if (channels_.empty()) readers_.clear();
}

void NotificationHub::add_site(SiteId site, const proto::NotificationPosition& position) {
  if (readers_.try_emplace(site, SiteReader{position, call_count_ + 1}).second) poll_site(site);
}

void NotificationHub::schedule_delivery(Subscriber& subscriber) {
  if (subscriber.delivery_number_ != 0) return;
  if (deliveries_.empty()) delivery_timer_ = engine_.start_timer(0s, [this] { run_deliveries(); });
  subscriber.delivery_number_ = ++delivery_count_;
  deliveries_.emplace(delivery_count_, &subscriber);
}

void NotificationHub::run_deliveries() {
  constexpr Duration slice_duration = 2ms;
  const TimePoint end_time = engine_.environment.get_time() + slice_duration;
  while (!deliveries_.empty()) {
    if (engine_.environment.get_time() >= end_time) {
      delivery_timer_ = engine_.start_timer(0s, [this] { run_deliveries(); });
      return;
    }
    Subscriber& subscriber = *deliveries_.extract(deliveries_.begin()).mapped();
    subscriber.delivery_number_ = 0;
    subscriber.deliver_received();
  }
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
  reader.retry_timer = {};
  proto::NotificationRequest request;
  *request.mutable_position() = reader.position;
  if (engine_.transactions.get_cluster_version() >= ClusterVersion::v6) {
    for (std::uint32_t bucket = 0; bucket < kv::channel_bucket_count; ++bucket) {
      if (bucket_sizes_[bucket] != 0) request.add_channel_buckets(bucket);
    }
  } else {
    for (const auto& [name, channel] : channels_) request.add_channels(name);
  }
  read_page(site, request, [this, site, number = ++call_count_](auto page) {
    const auto current = readers_.find(site);
    if (current == readers_.end() ||
        number < std::max(current->second.first_call_number, min_call_number_))
      return;
    current->second.first_call_number = call_count_ + 1;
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
    for (const auto& [name, channel] : channels_) {
      for (const auto& [process_id, subscriber] : channel.subscribers)
        subscriber->receive_gap(site);
    }
  }
  if (!page.has_value()) {
    readers_.erase(site);
    return;
  }
  distribute_page(site, *page);
  readers_.at(site).position = page->position();
  poll_site(site);
}

// Its time is linear in the notifications plus the subscriptions, not in their product.
void NotificationHub::distribute_page(SiteId site, proto::NotificationPage& page) {
  MemoryBudget& budget = engine_.environment.get_query_resources().get_connection_memory();
  absl::btree_map<std::string_view, std::shared_ptr<NotificationBatch>> batches;
  for (proto::Notification& received : *page.mutable_notifications()) {
    if (!channels_.contains(received.channel())) continue;
    std::shared_ptr<NotificationBatch>& batch = batches[received.channel()];
    if (!batch) {
      batch = std::make_shared<NotificationBatch>(received.channel(), MemoryReservation(budget));
    }
    batch->byte_count += measure_notification(received.channel(), received.payload());
    batch->items.push_back({++notification_count_, received.log_index(), received.process_id(),
                            std::move(*received.mutable_payload())});
  }
  for (const auto& [name, batch] : batches) {
    batch->items.shrink_to_fit();
    batch->memory.resize(sizeof(NotificationBatch) + batch->byte_count);
    const std::shared_ptr<const NotificationBatch> shared_batch = batch;
    for (const auto& [process_id, subscriber] : channels_.at(batch->channel).subscribers)
      subscriber->receive_batch(site, shared_batch);
  }
  for (const auto& [name, batch] : batches) {
    for (const auto& [process_id, subscriber] : channels_.at(batch->channel).subscribers)
      subscriber->finish_page();
  }
}

}  // namespace interlock::sql
