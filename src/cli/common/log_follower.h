#pragma once

#include <cstddef>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "cli/common/sql_connection.h"
#include "proto/changes.pb.h"

namespace interlock::cli {

// Reads one site's change stream through SQL connections. Its methods wait out failovers and
// outages, and throw Error for any other failure. Not thread-safe.
class LogFollower {
 public:
  // It tries the connection strings in turn, from that of `site`. It gives up waiting once
  // `is_canceled` returns true.
  LogFollower(std::vector<std::string> connection_strings, SiteId site,
              std::function<bool()> is_canceled);

  // Returns a page without entries, whose `start` is the oldest or the newest position.
  proto::LogPage find_start(bool is_oldest);
  // Returns whole entries after `position`, if there are any. Its closed timestamp covers theirs.
  // The site tries to keep the entries after `needed_index`.
  proto::LogPage read_entries(const proto::StreamPosition& position, LogIndex needed_index);
  proto::CopyReply copy_rows(const std::string& begin);

 private:
  proto::LogPage read_page(proto::LogPageRequest& request);

  const std::vector<std::string> connection_strings_;
  const SiteId site_;
  const std::function<bool()> is_canceled_;
  const std::uint64_t reader_id_;
  std::size_t connection_index_;
  std::optional<SqlConnection> connection_;
};

// Returns the position after the entries of `page`.
const proto::StreamPosition& get_end_position(const proto::LogPage& page);
SiteId fetch_site_count(const std::string& connection_string);

}  // namespace interlock::cli
