#include "site/notification_server.h"

#include <utility>

#include "base/serialization.h"
#include "kv/text_table.h"

namespace interlock::site {

void NotificationServer::serve_call(const proto::SiteCall& call, TimePoint now,
                                    Callback on_result) {
  constexpr Duration max_wait = 1s;
  WaitingCall waiting{{}, now + max_wait, std::move(on_result)};
  if (call.arguments_size() != 1 || !parse_message(call.arguments(0), waiting.request)) {
    return waiting.on_result(
        Error(error_code::invalid_parameter_value, "expected a NotificationRequest"));
  }
  if (!try_answer(waiting, now)) calls_.push_back(std::move(waiting));
}

void NotificationServer::on_entry_applied(TimePoint now) {
  std::erase_if(calls_, [&](WaitingCall& call) {
    return (now >= call.deadline ||
            log_.get_last_notified_index() > call.request.position().index()) &&
           try_answer(call, now);
  });
}

bool NotificationServer::try_answer(WaitingCall& call, TimePoint now) const {
  const proto::NotificationPage page = log_.read_page(call.request);
  if (call.request.has_position() && page.notifications().empty() && !page.has_gap() &&
      now < call.deadline && page.position().index() >= log_.get_last_notified_index()) {
    *call.request.mutable_position() = page.position();
    return false;
  }
  proto::TextTable table;
  kv::add_text_row(table, serialize_message(page));
  call.on_result(std::move(table));
  return true;
}

}  // namespace interlock::site
