#pragma once

#include <cstdint>
#include <mutex>
#include <string>
#include <vector>

#include "base/ids.h"
#include "kv/topology.h"

namespace interlock::cli {

// Returns `value` as a libpq connection string has it.
std::string quote_parameter(const std::string& value);

// The libpq connection strings through which a command reaches the sites. Every node that the user
// listed may be removed while the command runs, so it also tries the added nodes. Thread-safe.
class ConnectionList {
 public:
  // `urls` is not empty. Any other count than one for each active site is taken to start at site 1.
  ConnectionList(const std::vector<std::string>& urls, const kv::Topology& topology);

  // Learns the nodes of `topology`, unless it is older than the last one.
  void set_topology(const kv::Topology& topology);
  std::uint64_t get_epoch() const;
  // Returns the strings in the order in which to try them for `site`.
  std::vector<std::string> list_strings(SiteId site) const;

 private:
  std::vector<std::string> urls_;  // That of site S is at index S - 1, modulo the size.
  mutable std::mutex mutex_;       // Guards topology_.
  kv::Topology topology_;
};

}  // namespace interlock::cli
