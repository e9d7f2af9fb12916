#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "kv/topology_change.h"
#include "net/endpoint.h"

namespace interlock::cli {

// Parses HOST:PORT or [IPV6]:PORT. The port is optional if there is a `default_port`. Throws.
net::Endpoint parse_endpoint(const std::string& text,
                             std::optional<std::uint16_t> default_port = {});

// Parses HOST[:PORT][@REGION],... A node uses PORT for SQL, PORT+1 for HTTP and PORT+2 for peers.
// Throws.
std::vector<kv::NewNode> parse_nodes(const std::string& text);

}  // namespace interlock::cli
