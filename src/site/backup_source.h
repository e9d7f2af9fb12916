#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <string>

#include "base/error.h"
#include "kv/row_store.h"
#include "site/leader_log.h"
#include "site/replicated_state.h"
#include "txn/leader_context.h"

namespace interlock::site {

// A leader's part of a backup that is consistent across sites, and pauses nothing.
//
// Every message between sites carries the sender's last backup id, and a site marks its log for
// that backup before it handles such a message. So no record before a mark depends on a record
// after another site's mark (the Chandy-Lamport rule). A site's backup is its state at the mark,
// prepared transactions included; a restored cluster resolves them as it would after a crash.
class BackupSource {
 public:
  BackupSource(const txn::LeaderContext& context, LeaderLog& log, const ReplicatedState& state,
               kv::RowStore& row_store);

  // Does nothing unless `backup_id` is new. A new backup ends the previous one.
  void mark_log(std::uint64_t backup_id);
  std::uint64_t get_marked_id() const { return marked_id_; }

  // Passes page `page_index` in Base64 to `on_page`, or an empty string after the last page. The
  // index is the next one, or the last one again; of repeated requests only the latest is answered.
  void read_page(std::uint64_t backup_id, std::uint64_t page_index,
                 std::function<void(Result<std::string>)> on_page);

  // Frees the snapshot of a backup that is no longer read.
  void sweep_timeouts();

 private:
  struct Session {
    TimePoint expiry;
    std::unique_ptr<kv::SnapshotReader> reader;  // Null before the mark applies, and at the end.
    bool has_read_all = false;
    bool is_filling = true;  // It waits for the mark, a chunk or a worker thread.
    proto::BackupPage next_page;
    std::uint64_t page_index = 0;  // Of the last request.
    // That page in Base64, and the one after it, which is read while the first is in transit.
    std::deque<std::string> pages;
    std::function<void(Result<std::string>)> on_page;
  };

  void fill_next_page();
  void send_page();

  const txn::LeaderContext& context_;
  LeaderLog& log_;
  const ReplicatedState& state_;
  kv::RowStore& row_store_;
  std::uint64_t marked_id_;
  std::unique_ptr<Session> session_;
};

}  // namespace interlock::site
