#include "txn/outbox.h"

#include <iterator>

namespace interlock::txn {

bool Outbox::take_messages(
    SiteSet sites, TimePoint now,
    absl::FunctionRef<void(SiteId, proto::SiteMessage, bool is_bulk)> consume) {
  bool has_taken = false;
  // They precede the open messages, and `consume` may add more.
  for (std::size_t count = complete_messages_.size(); count > 0; --count) {
    CompleteMessage complete = std::move(complete_messages_.front());
    complete_messages_.pop_front();
    if (!sites.contains(complete.site)) {
      complete_messages_.push_back(std::move(complete));
      continue;
    }
    has_taken = true;
    consume(complete.site, std::move(complete.message), complete.is_bulk);
  }
  for (const SiteId site : (open_sites_ & sites)) {
    if (send_times_[site] > now) continue;
    open_sites_.erase(site);
    send_times_[site] = TimePoint::max();
    byte_counts_[site] = 0;
    has_taken = true;
    consume(site, std::exchange(messages_[site], {}), false);
  }
  return has_taken;
}

void Outbox::merge_messages(Outbox& other) {
  std::ranges::move(other.complete_messages_, std::back_inserter(complete_messages_));
  other.complete_messages_.clear();
  for (const SiteId site : std::exchange(other.open_sites_, {})) {
    proto::SiteMessage& added = other.messages_[site];
    const TimePoint send_time = std::exchange(other.send_times_[site], TimePoint::max());
    proto::SiteMessage& message = get_message(site, 0, send_time);
    byte_counts_[site] += std::exchange(other.byte_counts_[site], 0);
    // MergeFrom() would copy the results.
    if (message.execute_replies().empty()) {
      message.mutable_execute_replies()->Swap(added.mutable_execute_replies());
    }
    for (proto::ExecuteReply& reply : *added.mutable_execute_replies()) {
      *message.add_execute_replies() = std::move(reply);
    }
    added.clear_execute_replies();
    message.MergeFrom(added);
    added.Clear();
  }
}

void Outbox::swap_messages(Outbox& other) {
  messages_.swap(other.messages_);
  byte_counts_.swap(other.byte_counts_);
  send_times_.swap(other.send_times_);
  std::swap(open_sites_, other.open_sites_);
  complete_messages_.swap(other.complete_messages_);
}

TimePoint Outbox::get_next_deadline() const {
  TimePoint deadline = complete_messages_.empty() ? TimePoint::max() : TimePoint::min();
  for (const SiteId site : open_sites_) deadline = std::min(deadline, send_times_[site]);
  return deadline;
}

}  // namespace interlock::txn
