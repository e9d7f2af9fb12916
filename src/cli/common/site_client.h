#pragma once

#include <cstddef>
#include <optional>
#include <stop_token>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "base/time.h"
#include "cli/common/sql_connection.h"

namespace interlock::cli {

// Makes the calls of kv/site_calls.h at one site, through whichever node answers. It waits out
// failovers, outages and paused nodes, and reports that on stderr. Not thread-safe.
class SiteClient {
 public:
  // It tries `connection_strings` in turn, from that of `site`. A call throws its last error once
  // it has failed for `max_wait`, or `stop_token` is signaled.
  SiteClient(std::vector<std::string> connection_strings, SiteId site, std::stop_token stop_token,
             Duration max_wait = Duration::max());

  // Returns the call's value. Throws Error.
  std::string call_site(std::string_view name, const std::string& first_argument = {},
                        const std::string& second_argument = {});
  // One attempt of call_site(). Returns nullopt, after a pause, if another may succeed.
  std::optional<std::string> try_call(std::string_view name, const std::string& first_argument,
                                      const std::string& second_argument = {});

  SiteId get_site() const { return site_; }

 private:
  const std::vector<std::string> connection_strings_;
  const SiteId site_;
  const std::stop_token stop_token_;
  const Duration max_wait_;
  std::size_t connection_offset_ = 0;  // From the connection string of site_.
  std::optional<SqlConnection> connection_;
  TimePoint connection_time_;
  std::optional<TimePoint> failure_time_;  // Of the first of consecutive failures.
  TimePoint report_time_;
};

// Asks the first of `connection_strings` that answers. Throws Error if none does.
SiteId fetch_site_count(const std::vector<std::string>& connection_strings);

}  // namespace interlock::cli
