#pragma once

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <cstddef>
#include <deque>
#include <utility>
#include <vector>

#include "base/ids.h"
#include "proto/site.pb.h"
#include "txn/protocol.h"

namespace interlock::txn {

// Collects what a leader has for each site, its own included, into one message.
class Outbox {
 public:
  explicit Outbox(SiteId max_site) { reserve_sites(max_site); }

  // Makes room for the sites up to `max_site`.
  void reserve_sites(SiteId max_site) {
    if (max_site < messages_.size()) return;
    messages_.resize(max_site + 1);
    byte_counts_.resize(max_site + 1);
    send_times_.resize(max_site + 1, TimePoint::max());
  }

  // Returns the message to add to. A body of more than max_control_bytes gets its own message.
  // A `send_time` in the future lets the body wait until then for another that is due earlier.
  proto::SiteMessage& get_message(SiteId site, std::size_t byte_count = 0,
                                  TimePoint send_time = TimePoint::min()) {
    if (byte_count > max_control_bytes) return complete_messages_.emplace_back(site, true).message;
    if (byte_counts_[site] > max_message_bytes) {
      complete_messages_.emplace_back(site, false, std::exchange(messages_[site], {}));
      byte_counts_[site] = 0;
    }
    byte_counts_[site] += byte_count;
    send_times_[site] = std::min(send_times_[site], send_time);
    return messages_[site];
  }

  // Moves out each message that is due at one of `sites`. Returns false if there was none.
  bool take_messages(SiteMask sites, TimePoint now,
                     absl::FunctionRef<void(SiteId, proto::SiteMessage, bool is_bulk)> consume);

  TimePoint get_next_deadline(SiteMask sites) const;

 private:
  // Thousands of bodies in one turn could otherwise exceed what the network accepts.
  static constexpr std::size_t max_message_bytes = std::size_t{4} << 20;

  struct CompleteMessage {
    SiteId site;
    bool is_bulk;
    proto::SiteMessage message;
  };

  std::vector<proto::SiteMessage> messages_;  // By SiteId.
  std::vector<std::size_t> byte_counts_;      // By SiteId.
  std::vector<TimePoint> send_times_;         // By SiteId.
  std::deque<CompleteMessage> complete_messages_;
};

}  // namespace interlock::txn
