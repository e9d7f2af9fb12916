#include "unit/raft/test_disk.h"

#include <optional>
#include <utility>

#include "base/check.h"
#include "base/lifetime.h"

namespace interlock::raft {
namespace {

void run_first_operation(std::deque<std::function<void()>>& operations) {
  const std::function<void()> operation = std::move(operations.front());
  operations.pop_front();
  operation();
}

}  // namespace

// The chunks are the index, the term, the state, and then each byte of the rows.
class TestDisk::Reader final : public kv::SnapshotReader {
 public:
  Reader(TestDisk& disk, const kv::Checkpoint& checkpoint)
      : disk_(disk),
        chunks_{std::to_string(checkpoint.index), std::to_string(checkpoint.term),
                checkpoint.state} {
    for (const char byte : disk.rows_) chunks_.emplace_back(1, byte);
  }

  void read_chunk(std::function<void(std::optional<std::string>)> on_chunk) override {
    std::optional<std::string> chunk;
    if (read_count_ < chunks_.size()) chunk = chunks_[read_count_++];
    disk_.row_operations_.push_back(lifetime_.bind_callback([=] { on_chunk(chunk); }));
  }

 private:
  TestDisk& disk_;
  std::vector<std::string> chunks_;
  std::size_t read_count_ = 0;
  Lifetime lifetime_;
};

class TestDisk::Writer final : public kv::SnapshotWriter {
 public:
  explicit Writer(TestDisk& disk) : disk_(disk) {}

  void write_chunk(std::string chunk, std::function<void()> on_written) override {
    chunks_.push_back(std::move(chunk));
    disk_.row_operations_.push_back(lifetime_.bind_callback(std::move(on_written)));
  }

  void install(std::function<void()> on_installed) override {
    disk_.is_installing_ = true;
    disk_.row_operations_.emplace_back([this, on_installed] {
      disk_.image_.checkpoint = {std::stoull(chunks_[0]), std::stoull(chunks_[1]), chunks_[2]};
      disk_.rows_.clear();
      for (std::size_t index = 3; index < chunks_.size(); ++index) disk_.rows_ += chunks_[index];
      disk_.image_.rows = disk_.rows_;
      disk_.row_operations_.emplace_back([this, on_installed] {
        disk_.is_installing_ = false;
        on_installed();
      });
    });
  }

 private:
  TestDisk& disk_;
  std::vector<std::string> chunks_;
  Lifetime lifetime_;
};

void TestDisk::complete_log_operation() { run_first_operation(log_operations_); }

void TestDisk::complete_row_operation() { run_first_operation(row_operations_); }

RecoveredLog TestDisk::take_recovered_log() {
  RecoveredLog log{image_.hard_state, image_.first_index, {}};
  for (const LogEntry& entry : image_.entries) log.append_entry(entry.term, *entry.payload);
  return log;
}

void TestDisk::append(LogWrite write, std::function<void()> on_durable) {
  // Two steps, so that a crash can keep a part of the write.
  const auto store_entries = [this, write](std::size_t entry_count) {
    if (write.hard_state) image_.hard_state = *write.hard_state;
    if (entry_count == 0) return;
    CHECK(write.first_index >= image_.first_index);
    CHECK(write.first_index <= image_.first_index + image_.entries.size());
    image_.entries.resize(write.first_index - image_.first_index);
    image_.entries.insert(image_.entries.end(), write.entries.begin(),
                          write.entries.begin() + static_cast<std::ptrdiff_t>(entry_count));
  };
  const std::size_t entry_count = write.entries.size();
  log_operations_.emplace_back([=] { store_entries(entry_count / 2); });
  log_operations_.emplace_back([=, on_durable = std::move(on_durable)] {
    store_entries(entry_count);
    on_durable();
  });
}

void TestDisk::reset(LogIndex next_index, std::function<void()> on_durable) {
  log_operations_.emplace_back([this, next_index, on_durable = std::move(on_durable)] {
    image_.entries.clear();
    image_.first_index = next_index;
    on_durable();
  });
}

void TestDisk::truncate_prefix(LogIndex first_index) {
  CHECK(first_index <= image_.checkpoint.index + 1);
  log_operations_.emplace_back([this, first_index] {
    for (; image_.first_index < first_index; ++image_.first_index) image_.entries.pop_front();
  });
}

void TestDisk::read_entries(LogIndex first_index, LogIndex last_index, std::size_t,
                            std::function<void(std::vector<LogEntry>)> on_read) {
  log_operations_.emplace_back([this, first_index, last_index, on_read = std::move(on_read)] {
    constexpr LogIndex max_entry_count = 7;
    std::vector<LogEntry> entries;
    for (LogIndex index = first_index; index <= last_index && entries.size() < max_entry_count;
         ++index) {
      entries.push_back(image_.entries.at(index - image_.first_index));
    }
    on_read(std::move(entries));
  });
}

void TestDisk::apply_writes(std::string batch) {
  CHECK(!is_installing_);
  rows_ = std::move(batch);
}

void TestDisk::save_checkpoint(kv::Checkpoint checkpoint, std::function<void()> on_durable) {
  checkpoint.encode_state();
  CHECK(!is_installing_);
  row_operations_.emplace_back(
      [this, checkpoint = std::move(checkpoint), rows = rows_, on_durable = std::move(on_durable)] {
        image_.checkpoint = checkpoint;
        image_.rows = rows;
        on_durable();
      });
}

std::unique_ptr<kv::SnapshotReader> TestDisk::create_snapshot(kv::Checkpoint checkpoint) {
  checkpoint.encode_state();
  return std::make_unique<Reader>(*this, checkpoint);
}

std::unique_ptr<kv::SnapshotWriter> TestDisk::receive_snapshot() {
  return std::make_unique<Writer>(*this);
}

}  // namespace interlock::raft
