#pragma once

#include <functional>
#include <vector>

#include "base/error.h"
#include "base/time.h"
#include "proto/notification.pb.h"
#include "proto/operation.pb.h"
#include "site/notification_log.h"

namespace interlock::site {

// Answers kv::site_call::read_notifications at a leader.
class NotificationServer {
 public:
  using Callback = std::function<void(Result<proto::TextTable>)>;

  explicit NotificationServer(const NotificationLog& log) : log_(log) {}

  // May run `on_result` before it returns.
  void serve_call(const proto::SiteCall& call, TimePoint now, Callback on_result);
  // A leader applies several entries a second even while idle, so the calls need no timer.
  void on_entry_applied(TimePoint now);

 private:
  struct WaitingCall {
    proto::NotificationRequest request;
    TimePoint deadline;
    Callback on_result;
  };

  bool try_answer(WaitingCall& call, TimePoint now) const;

  const NotificationLog& log_;
  std::vector<WaitingCall> calls_;
};

}  // namespace interlock::site
