#pragma once

#include <absl/functional/function_ref.h>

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
  explicit Outbox(SiteId site_count) : messages_(site_count + 1) {}

  // Returns the message to add to. A body of more than max_control_bytes gets its own message.
  proto::SiteMessage& get_message(SiteId site, std::size_t byte_count = 0) {
    if (byte_count > max_control_bytes) {
      return bulk_messages_.emplace_back(site, proto::SiteMessage()).second;
    }
    due_sites_ |= get_site_bit(site);
    return messages_[site];
  }

  // As get_message(), for a body that can wait for the next message or heartbeat.
  proto::SiteMessage& get_deferred_message(SiteId site) { return messages_[site]; }

  // Moves out each message that is due at one of `sites`. Returns false if there was none.
  bool take_messages(SiteMask sites,
                     absl::FunctionRef<void(SiteId, proto::SiteMessage, bool is_bulk)> consume);

  bool has_due_messages() const { return due_sites_ != 0 || !bulk_messages_.empty(); }

 private:
  std::vector<proto::SiteMessage> messages_;  // By SiteId.
  SiteMask due_sites_ = 0;
  std::deque<std::pair<SiteId, proto::SiteMessage>> bulk_messages_;
};

}  // namespace interlock::txn
