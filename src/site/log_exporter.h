#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "kv/operation_executor.h"
#include "proto/log_export.pb.h"
#include "raft/replicated_log.h"
#include "site/reader_registry.h"
#include "site/replica.h"
#include "site/replicated_state.h"
#include "site/topology_tracker.h"
#include "txn/leader_context.h"

namespace interlock::site {

// Serves a leader's log, and its rows at a timestamp, in pages to readers outside the cluster that
// poll for them. Not thread-safe. Performs no I/O.
class LogExporter {
 public:
  using Callback = std::function<void(Result<std::string>)>;

  struct Resources {
    txn::LeaderContext& context;
    const raft::ReplicatedLog& raft_log;
    const ReplicatedState& state;
    const kv::RowReader& rows;
    const kv::OperationExecutor& executor;
    const ReplicaEnvironment& environment;
    // Closes a timestamp as of the last applied entry, without a record. Returns 0 if it cannot.
    std::function<LogicalTime()> close_timestamp;
    const TopologyTracker& topology;
  };

  explicit LogExporter(Resources resources);

  // Takes a proto::LogPageRequest and passes a proto::LogPage, both in Base64. May run `on_page`
  // before it returns. Of a session's overlapping requests for entries, the last is answered.
  void read_page(std::string_view argument, Callback on_page);
  // Continues the requests that wait for the log store. Call it in every turn.
  void advance_reads();
  void sweep_timeouts();

  // Records that a backup with the state of `age` ago is complete.
  void record_backup(Duration age);
  const proto::LogReaders& get_readers() const { return registry_.get_readers(); }
  // Keeps the later entries for those of another site's `readers` that it lacks, and logs that.
  void add_readers(const proto::LogReaders& readers);
  bool drop_reader(std::uint32_t reader_id) { return registry_.drop_reader(reader_id); }
  proto::TextTable get_reader_rows() const;
  LogIndex get_needed_index() const { return site::get_needed_index(registry_.get_readers()); }

 private:
  // A request for entries, and those that it has collected.
  struct Read {
    proto::LogPageRequest request;
    Callback on_page;
    bool is_position_verified = false;
    std::vector<raft::LogEntry> entries;
    std::size_t byte_count = 0;
  };

  struct Session {
    raft::LogCursor cursor;
    TimePoint expiry;
    std::uint32_t reader_id = 0;
    LogIndex needed_index;
    std::optional<Read> read;
  };

  Session& record_progress(const proto::LogPageRequest& request, LogIndex needed_index);
  std::uint32_t get_history_id() const;
  void send_start(const proto::LogPageRequest& request, Callback on_page);
  void send_rows(const proto::LogPageRequest& request, Callback on_page);
  // Returns false while it waits for the log store. Throws Error if the position is not in the log.
  bool collect_entries(raft::LogCursor& cursor, Read& read) const;
  void send_entries(Read read);
  // Runs `fill_page`, which may throw Error, and encodes the page on a worker thread.
  void send_page(const proto::LogPageRequest& request,
                 std::function<void(proto::LogPage&)> fill_page, Callback on_page) const;

  const Resources resources_;
  txn::LeaderContext& context_;
  ReaderRegistry registry_;
  absl::btree_map<std::uint64_t, std::unique_ptr<Session>> sessions_;
  bool has_waiting_reads_ = false;
};

}  // namespace interlock::site
