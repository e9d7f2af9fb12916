#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "net/endpoint.h"

namespace interlock::cli {

// Parses HOST:PORT or [IPV6]:PORT. The port is optional if there is a `default_port`. Throws.
net::Endpoint parse_endpoint(const std::string& text,
                             std::optional<std::uint16_t> default_port = {});

}  // namespace interlock::cli
