#pragma once

#include <cstddef>
#include <cstdint>
#include <string>

#include "base/ids.h"
#include "cli/common/site_client.h"
#include "proto/log_export.pb.h"

namespace interlock::cli {

// What a reader tells a site with each request.
struct ReaderProgress {
  LogIndex needed_index;               // The site keeps the entries after it.
  std::int64_t processed_time_us = 0;  // As in proto::LogReader, or 0 if it is not known.
  LogicalTime held_timestamp;          // If not 0, the site keeps the rows of this timestamp.
};

// Reads one site's log and rows in pages. Its methods wait as SiteClient does, and throw Error for
// any other failure. Not thread-safe.
class LogFollower {
 public:
  LogFollower(SiteClient client, proto::LogReader::Kind kind, std::uint32_t reader_id);

  // Returns a page without entries, whose `start` is the oldest or the newest position.
  proto::LogPage find_start(bool is_oldest);
  // Returns whole entries after `position`, if there are any.
  proto::LogPage read_entries(const proto::LogPosition& position, const ReaderProgress& progress);
  void send_heartbeat(const proto::LogPosition& position, const ReaderProgress& progress);
  // Tells the closed site that this reader has finished with it, until the site is retired.
  void release_log(const std::stop_token& stop_token);
  // Returns a page with the rows of one key space from `begin` on, as of `timestamp`. If that is 0,
  // each row is as of some time during the call.
  proto::LogPage copy_rows(const std::string& begin, LogicalTime timestamp);

 private:
  proto::LogPageRequest make_request(const proto::LogPosition& position,
                                     const ReaderProgress& progress) const;
  proto::LogPage read_page(proto::LogPageRequest& request);

  SiteClient client_;
  proto::LogPageRequest request_template_;
  std::size_t page_bytes_;  // It adapts to the link, so that a page arrives well within a timeout.
};

// Returns the position after `entry`, which is one of `page`.
proto::LogPosition make_position(const proto::LogPage& page, const proto::LogPage::Entry& entry);
// Returns the position after all entries of `page`.
proto::LogPosition make_end_position(const proto::LogPage& page);
// Returns the site's Unix time at the end of `page`, or 0 if the page does not have it.
std::int64_t find_end_time_us(const proto::LogPage& page);
// Returns 0 unless `page` has the commit record of `id`.
LogicalTime find_commit_timestamp(const proto::LogPage& page, TransactionId id);
// Returns the topology that the write batch `writes` stores, if any.
std::optional<kv::Topology> find_written_topology(std::string_view writes);

std::uint32_t generate_reader_id();

}  // namespace interlock::cli
