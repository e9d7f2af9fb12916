#pragma once

#include <absl/container/btree_map.h>

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/error.h"
#include "base/ids.h"
#include "base/memory_budget.h"
#include "proto/notification.pb.h"
#include "sql/session/timer_queue.h"

namespace interlock::sql {

struct Engine;

// Returns what a notification counts toward the limits of a transaction and of a session.
inline std::size_t measure_notification(std::string_view channel, std::string_view payload) {
  constexpr std::size_t overhead_bytes = 64;
  return overhead_bytes + channel.size() + payload.size();
}

// The notifications of one channel in one page. All listeners of a thread share it.
struct NotificationBatch {
  struct Item {
    std::uint64_t sequence_number = 0;  // The order of delivery, across batches.
    LogIndex log_index = 0;
    std::uint32_t process_id = 0;  // Of the sender.
    std::string payload;
  };

  std::string channel;
  MemoryReservation memory;  // Of the node's connections.
  std::vector<Item> items{};
  std::size_t byte_count = 0;  // The sum of measure_notification().
};

// Reads the notifications of all sites for the sessions of one gateway thread. While any of them
// listens, it has a call of kv::site_call::read_notifications outstanding for each site.
class NotificationHub {
 public:
  // Only deliver_received() may change a subscription.
  class Subscriber {
   public:
    virtual ~Subscriber() = default;
    virtual void receive_batch(SiteId site,
                               const std::shared_ptr<const NotificationBatch>& batch) = 0;
    // It has received all its batches of a page.
    virtual void finish_page() = 0;
    // Notifications of `site` may be lost.
    virtual void receive_gap(SiteId site) = 0;
    virtual void deliver_received() = 0;

   private:
    friend NotificationHub;
    std::uint64_t delivery_number_ = 0;  // Its key in `deliveries_`, or 0.
  };

  // The hub of `engine`, which the first call creates.
  static NotificationHub& get_hub(Engine& engine);
  explicit NotificationHub(Engine& engine);

  void subscribe(const std::string& channel, std::uint32_t process_id, Subscriber& subscriber);
  // No notification of `channel` is passed over after this call. Until then the hub also accepts
  // the answers to calls that lack the channel, so that new channels do not starve the others.
  void confirm_channel(const std::string& channel);
  void unsubscribe(const std::string& channel, std::uint32_t process_id);
  // Reads `site` from `position` on, unless it already reads that site. Requires a subscription.
  void add_site(SiteId site, const proto::NotificationPosition& position);

  // Calls deliver_received() later. Subscribers take turns, and other work runs between them.
  void schedule_delivery(Subscriber& subscriber);
  void cancel_delivery(Subscriber& subscriber) { deliveries_.erase(subscriber.delivery_number_); }

  // `on_page` runs later. A request without a position gets that of the site.
  void read_page(SiteId site, const proto::NotificationRequest& request,
                 std::function<void(Result<proto::NotificationPage>)> on_page);

 private:
  struct Channel {
    std::uint64_t first_call_number = 0;                      // Earlier calls lack the channel.
    absl::btree_map<std::uint32_t, Subscriber*> subscribers;  // By process id.
  };

  struct SiteReader {
    proto::NotificationPosition position;
    std::uint64_t first_call_number = 0;  // Earlier calls have an older position.
    TimerQueue::Timer retry_timer;
  };

  void schedule_polls();
  void poll_site(SiteId site);
  void receive_page(SiteId site, Result<proto::NotificationPage> page);
  void distribute_page(SiteId site, proto::NotificationPage& page);
  void run_deliveries();

  Engine& engine_;
  absl::btree_map<std::string, Channel> channels_;
  std::vector<std::uint32_t> bucket_sizes_;  // The number of channels in each.
  absl::btree_map<SiteId, SiteReader> readers_;
  std::uint64_t call_count_ = 0;
  std::uint64_t min_call_number_ = 0;  // Earlier calls lack a confirmed channel.
  TimePoint next_poll_time_;           // For new channels.
  TimerQueue::Timer poll_timer_;
  std::uint64_t notification_count_ = 0;
  absl::btree_map<std::uint64_t, Subscriber*> deliveries_;
  std::uint64_t delivery_count_ = 0;
  TimerQueue::Timer delivery_timer_;
};

}  // namespace interlock::sql
