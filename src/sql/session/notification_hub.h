#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <functional>
#include <memory>
#include <string>

#include "base/error.h"
#include "base/ids.h"
#include "proto/notification.pb.h"
#include "sql/session/timer_queue.h"

namespace interlock::sql {

struct Engine;

using NotificationPointer = std::shared_ptr<const proto::Notification>;

// Reads the notifications of all sites for the sessions of one gateway thread. While any of them
// listens, it has one call of kv::site_call::read_notifications outstanding for each site.
class NotificationHub {
 public:
  // These methods must not call the hub.
  class Subscriber {
   public:
    virtual ~Subscriber() = default;
    virtual void receive_notification(SiteId site, const NotificationPointer& notification) = 0;
    // Notifications of `site` may be lost.
    virtual void receive_gap(SiteId site) = 0;
  };

  // The hub of `engine`, which the first call creates.
  static NotificationHub& get_hub(Engine& engine);
  explicit NotificationHub(Engine& engine) : engine_(engine) {}

  void subscribe(const std::string& channel, std::uint32_t process_id, Subscriber& subscriber);
  void unsubscribe(const std::string& channel, std::uint32_t process_id);
  // Reads `site` from `position` on, unless it already reads that site. Requires a subscription.
  void add_site(SiteId site, const proto::NotificationPosition& position);

  // `on_page` runs later. A request without a position gets that of the site.
  void read_page(SiteId site, const proto::NotificationRequest& request,
                 std::function<void(Result<proto::NotificationPage>)> on_page);

 private:
  struct SiteReader {
    proto::NotificationPosition position;
    std::uint64_t call_number = 0;  // The answers to earlier calls are ignored.
    TimerQueue::Timer retry_timer;
  };

  void poll_site(SiteId site);
  void receive_page(SiteId site, Result<proto::NotificationPage> page);

  Engine& engine_;
  // By channel, and then by process id.
  absl::btree_map<std::string, absl::btree_map<std::uint32_t, Subscriber*>> subscribers_;
  absl::btree_map<SiteId, SiteReader> readers_;
  std::uint64_t call_count_ = 0;
};

}  // namespace interlock::sql
