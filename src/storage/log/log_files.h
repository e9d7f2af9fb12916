#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <filesystem>
#include <mutex>
#include <optional>
#include <vector>

#include "raft/log_store.h"
#include "storage/io/worker_thread.h"
#include "storage/log/log_end_file.h"
#include "storage/log/segment.h"
#include "storage/log/segment_pool.h"
#include "storage/log/segmented_log_store.h"

namespace interlock::storage {

// The segments of one log, with blocking operations. Throws Error.
//
// One thread calls the methods that change the log. Reads and the removal of segments run on a
// second thread, so a read never sees a file that is being reused.
class LogFiles {
 public:
  // Reads the log in `directory` into `recovered`, and makes it durable. It changes no file of a
  // log that it refuses.
  LogFiles(std::filesystem::path directory, const LogStoreOptions& options,
           raft::RecoveredLog& recovered);

  // These add to the next frame. They write it first if it is full or cannot hold the change.
  void add_write(const raft::LogWrite& write);
  void add_reset(LogIndex next_index);
  // Makes all added changes durable.
  void sync_changes();

  void truncate_prefix(LogIndex first_index);

  // As raft::LogStore::read_entries(), but `on_read` runs on the second thread. Thread-safe.
  void read_entries(LogIndex first_index, LogIndex last_index, std::size_t max_bytes,
                    std::function<void(std::vector<raft::LogEntry>)> on_read);

 private:
  // A frame with entries that are not replaced: those from `first_index` to before `end_index`.
  struct FrameLocation {
    LogIndex first_index;
    LogIndex end_index;
    SegmentName segment;
    std::uint64_t offset;
  };

  // Returns the offset of the segment's last frame, or 0 if it has none.
  std::uint64_t recover_segment(SegmentName name, raft::RecoveredLog& recovered);
  // Throws unless the recovered frames include every one that was acknowledged.
  void check_log_end() const;
  void index_frame(const proto::LogFrame& frame, SegmentName segment, std::uint64_t offset);
  std::optional<FrameLocation> find_frame(LogIndex index);
  void start_segment();
  std::size_t get_planned_bytes(std::uint64_t segment_number) const;
  std::vector<raft::LogEntry> read_frames(LogIndex first_index, LogIndex last_index,
                                          std::size_t max_bytes);

  const std::filesystem::path directory_;
  const LogStoreOptions options_;
  bool is_only_copy_ = false;  // As in the latest write.
  SegmentPool pool_;
  LogEndFile end_file_;

  std::deque<SegmentName> segment_names_;
  std::optional<Segment> last_segment_;
  std::uint64_t write_offset_ = 0;
  // The next frame. Between changes it holds the hard state and the next index.
  proto::LogFrame frame_;
  std::size_t frame_payload_bytes_ = 0;
  bool has_changes_ = false;

  std::mutex location_mutex_;
  std::deque<FrameLocation> locations_;  // Guarded by location_mutex_. In index order.

  WorkerThread maintenance_thread_{"log-maintenance"};  // Last, so that it stops first.
};

}  // namespace interlock::storage
