#include "storage/log/segmented_log_store.h"

#include <algorithm>
#include <chrono>
#include <mutex>
#include <optional>
#include <utility>
#include <vector>

#include "storage/io/file.h"
#include "storage/io/worker_thread.h"
#include "storage/log/log_files.h"

namespace interlock::storage {
namespace {

// Queues changes for a writer thread, which syncs all that arrived during its previous sync.
class SegmentedLogStore final : public raft::LogStore {
 public:
  SegmentedLogStore(const std::filesystem::path& directory, const LogStoreOptions& options,
                    PostFunction post)
      : scope_(std::move(post)),
        post_(scope_.create_post_function()),
        files_(directory, options, recovered_) {}

  raft::RecoveredLog take_recovered_log() override { return std::move(recovered_); }

  void append(raft::LogWrite write, std::function<void()> on_durable) override {
    enqueue_change([this, write = std::move(write)] { files_.add_write(write); },
                   std::move(on_durable));
  }

  void reset(LogIndex next_index, std::function<void()> on_durable) override {
    enqueue_change([this, next_index] { files_.add_reset(next_index); }, std::move(on_durable));
  }

  void truncate_prefix(LogIndex first_index) override {
    enqueue_change(
        [this, first_index] {
          files_.sync_changes();
          files_.truncate_prefix(first_index);
        },
        nullptr);
  }

  Duration get_sync_duration() const override {
    const std::lock_guard lock(mutex_);
    const Clock::duration current = sync_start_time_ ? Clock::now() - *sync_start_time_ : 0s;
    return std::chrono::duration_cast<Duration>(std::max(current, last_sync_duration_));
  }

  void read_entries(LogIndex first_index, LogIndex last_index, std::size_t max_bytes,
                    std::function<void(std::vector<raft::LogEntry>)> on_read) override {
    files_.read_entries(
        first_index, last_index, max_bytes,
        [this, on_read = std::move(on_read)](std::vector<raft::LogEntry> entries) {
          post_([on_read, entries = std::move(entries)]() mutable { on_read(std::move(entries)); });
        });
  }

 private:
  using Task = std::function<void()>;
  using Clock = std::chrono::steady_clock;

  void enqueue_change(Task change, Task on_durable) {
    std::unique_lock lock(mutex_);
    const bool is_scheduled = !changes_.empty();
    changes_.push_back(std::move(change));
    if (on_durable) callbacks_.push_back(std::move(on_durable));
    lock.unlock();
    if (!is_scheduled) writer_thread_.add_task([this] { write_changes(); });
  }

  void write_changes() {
    std::unique_lock lock(mutex_);
    const std::vector<Task> changes = std::exchange(changes_, {});
    std::vector<Task> callbacks = std::exchange(callbacks_, {});
    const Clock::time_point start_time = sync_start_time_.emplace(Clock::now());
    lock.unlock();
    for (const Task& change : changes) change();
    files_.sync_changes();
    lock.lock();
    sync_start_time_.reset();
    last_sync_duration_ = Clock::now() - start_time;
    lock.unlock();
    post_([callbacks = std::move(callbacks)] {
      for (const Task& callback : callbacks) callback();
    });
  }

  CallbackScope scope_;
  const PostFunction post_;
  raft::RecoveredLog recovered_;
  LogFiles files_;

  mutable std::mutex mutex_;
  std::vector<Task> changes_;                         // Guarded by mutex_.
  std::vector<Task> callbacks_;                       // Guarded by mutex_.
  std::optional<Clock::time_point> sync_start_time_;  // Guarded by mutex_.
  Clock::duration last_sync_duration_{};              // Guarded by mutex_.

  WorkerThread writer_thread_{"log-writer"};  // Last, so that it stops first.
};

}  // namespace

std::unique_ptr<raft::LogStore> open_log_store(const std::filesystem::path& directory,
                                               const LogStoreOptions& options, PostFunction post) {
  create_durable_directory(directory);
  return std::make_unique<SegmentedLogStore>(directory, options, std::move(post));
}

bool has_log_files(const std::filesystem::path& directory) {
  return std::filesystem::exists(directory) &&
         std::ranges::any_of(std::filesystem::directory_iterator(directory),
                             [&](const std::filesystem::path& path) {
                               return path == LogEndFile::get_path(directory) ||
                                      SegmentName::parse_path(path).has_value();
                             });
}

void create_initialized_log(const std::filesystem::path& directory, LogIndex next_index,
                            const raft::HardState& hard_state) {
  create_durable_directory(directory);
  raft::RecoveredLog recovered;
  LogFiles files(directory, {}, recovered);
  files.add_reset(next_index);
  files.add_write({.hard_state = hard_state});
  files.sync_changes();
}

}  // namespace interlock::storage
