#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/time.h"

namespace interlock::net {

// The IP addresses of one host. Each lookup has a thread of its own, so a name server that does not
// answer delays only its own names. The last answer stays in use until there is a newer one, so
// peers reconnect during an outage of the DNS too.
class AddressCache {
 public:
  struct Answer {
    std::vector<std::string> addresses;  // Empty until the first lookup succeeds.
    std::string error;                   // Of the last lookup.
  };

  // `host` is a DNS name or an IP address.
  explicit AddressCache(std::string host);

  // Never blocks. Starts a lookup unless one is running or has just started.
  Answer get_addresses(TimePoint now);

 private:
  struct State;

  std::shared_ptr<State> state_;  // A running lookup shares it.
  TimePoint next_lookup_time_;
};

}  // namespace interlock::net
