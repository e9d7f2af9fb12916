#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <functional>
#include <list>
#include <memory>
#include <string>

#include "base/ids.h"
#include "base/time.h"
#include "kv/row_store.h"
#include "proto/changes.pb.h"
#include "txn/leader_context.h"

namespace interlock::site {

// Sends a leader's existing rows to the mirrors that copy them; see docs/mirrors.md. Readers that
// start together ask for the same pages, so it reads and compresses each only once. Not
// thread-safe. Performs no I/O.
class CopyServer {
 public:
  struct Resources {
    txn::LeaderContext& context;
    const kv::RowReader& rows;
    std::function<LogIndex()> get_applied_index;
    std::function<bool(NodeAddress reader)> is_standby;
    // `page` lacks the request's id, and later readers get it too.
    std::function<void(NodeAddress reader, std::uint64_t request_id,
                       std::shared_ptr<const proto::CopyReply> page)>
        send_page;
  };

  explicit CopyServer(Resources resources) : resources_(std::move(resources)) {}

  void receive_request(NodeAddress reader, proto::CopyRequest request);
  // Call it several times a second.
  void run_timers();

 private:
  struct Page {
    // True if it answers `other`, or may once it is read.
    bool matches(const proto::CopyRequest& other) const;

    const proto::CopyRequest request;
    const LogIndex min_index;  // No row is older.
    const TimePoint start_time;
    std::shared_ptr<const proto::CopyReply> reply;  // Null while a worker reads it.
  };
  struct Request {
    NodeAddress reader;
    proto::CopyRequest body;
  };

  const Page* find_page(const proto::CopyRequest& request) const;
  // Returns the start of the next page that the reader can use, or an empty key.
  std::string find_stop_key(const proto::CopyRequest& request) const;
  void serve_requests();
  void read_page(const proto::CopyRequest& request);
  void measure_load();

  const Resources resources_;
  std::deque<Request> requests_;  // One for each reader.
  std::list<Page> pages_;         // Oldest first.
  std::size_t page_bytes_ = 0;
  std::size_t running_read_count_ = 0;
  TimePoint next_read_time_;
  TimePoint load_sample_time_;
  LogIndex load_sample_index_ = 0;
  bool is_site_busy_ = false;
};

// Sets the rows of `reply`, and the position after them. The page ends early at `stop_key`.
void copy_rows(const kv::RowReader& rows, const proto::CopyRequest& request,
               std::string_view stop_key, proto::CopyReply& reply);

}  // namespace interlock::site
