#pragma once

#include <cstddef>
#include <cstdint>
#include <mutex>
#include <optional>
#include <stop_token>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "base/time.h"
#include "cli/common/sql_connection.h"
#include "kv/topology.h"

namespace interlock::cli {

// The connection strings of one command. Thread-safe.
class ClusterEndpoints {
 public:
  explicit ClusterEndpoints(std::vector<std::string> connection_strings);

  // Asks the first connection string that answers. Throws Error if none does.
  kv::Topology fetch_topology() const;
  // As above, but it keeps its connection in `connection`.
  kv::Topology fetch_topology(std::optional<SqlConnection>& connection) const;
  // Returns that of the database to which the same string connects.
  std::uint32_t fetch_database_oid() const;
  std::size_t get_count() const { return connection_strings_.size(); }
  // Connects with the string at `index`. Throws Error, also if `site` answers there from another
  // cluster than an earlier connection's: a copy of both would hold halves of transactions.
  SqlConnection connect_to_site(std::size_t index, SiteId site) const;

 private:
  template <typename Query>
  auto query_any_endpoint(std::optional<SqlConnection>& connection, Query query) const;
  void merge_site_ids(SiteId site, std::string_view text) const;

  const std::vector<std::string> connection_strings_;
  mutable std::mutex mutex_;
  mutable std::vector<std::uint64_t> site_ids_;  // In site order. 0 if no site has reported one.
};

// Makes the calls of kv/site_calls.h at one site, through whichever node answers. It waits out
// failovers, outages and paused nodes, and reports that on stderr. Not thread-safe.
class SiteClient {
 public:
  // It tries `endpoints`, which must outlive it, in turn, from that of `site`. A call throws its
  // last error once it has failed for `max_wait`, or `stop_token` is signaled.
  SiteClient(const ClusterEndpoints& endpoints, SiteId site, std::stop_token stop_token,
             Duration max_wait = Duration::max());

  // Returns the call's value. Throws Error.
  std::string call_site(std::string_view name, const std::string& first_argument = {},
                        const std::string& second_argument = {});
  // One attempt of call_site(). Returns nullopt, after a pause, if another may succeed.
  std::optional<std::string> try_call(std::string_view name, const std::string& first_argument,
                                      const std::string& second_argument = {});

  kv::Topology fetch_topology();  // The newest that the site knows. Needs cluster version 5.

  SiteId get_site() const { return site_; }

 private:
  const ClusterEndpoints& endpoints_;
  const SiteId site_;
  const std::stop_token stop_token_;
  const Duration max_wait_;
  std::size_t connection_offset_ = 0;  // From the connection string of site_.
  std::optional<SqlConnection> connection_;
  TimePoint connection_time_;
  std::optional<TimePoint> failure_time_;  // Of the first of consecutive failures.
  TimePoint report_time_;
};

}  // namespace interlock::cli
