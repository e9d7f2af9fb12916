#pragma once

#include <cstdint>
#include <string>

namespace interlock::net {

struct Endpoint {
  std::string host;  // A DNS name or an IP address.
  std::uint16_t port = 0;
  bool operator==(const Endpoint&) const = default;
};

}  // namespace interlock::net
