#include "support/memory_log_store.h"

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace interlock::support {

const raft::LogEntry* LogContents::find_entry(LogIndex index) const {
  if (index < first_index || index >= first_index + entries.size()) return nullptr;
  return &entries[index - first_index];
}

raft::RecoveredLog MemoryLogStore::take_recovered_log() {
  raft::RecoveredLog log{disk_.hard_state, disk_.first_index};
  for (const raft::LogEntry& entry : disk_.entries) log.append_entry(entry.term, *entry.payload);
  return log;
}

void MemoryLogStore::append(raft::LogWrite write, std::function<void()> on_durable) {
  if (write.hard_state) {
    queue_.add_operation([this, state = *write.hard_state] { disk_.hard_state = state; }, nullptr);
  }
  LogIndex next_index = write.first_index;
  for (raft::LogEntry& entry : write.entries) {
    queue_.add_operation(
        [this, index = next_index++, entry = std::move(entry)] {
          CHECK(index >= disk_.first_index);
          CHECK(index <= disk_.first_index + disk_.entries.size());
          disk_.entries.resize(index - disk_.first_index);
          disk_.entries.push_back(entry);
        },
        nullptr);
  }
  queue_.add_operation(nullptr, std::move(on_durable));
}

void MemoryLogStore::reset(LogIndex next_index, std::function<void()> on_durable) {
  queue_.add_operation(
      [this, next_index] {
        disk_.entries.clear();
        disk_.first_index = next_index;
      },
      std::move(on_durable));
}

void MemoryLogStore::truncate_prefix(LogIndex first_index) {
  const LogIndex kept_count = environment_.random.draw_below(4);
  queue_.add_operation(
      [this, first_index, kept_count] {
        while (disk_.first_index + kept_count < first_index && !disk_.entries.empty()) {
          disk_.entries.pop_front();
          ++disk_.first_index;
        }
      },
      nullptr);
}

void MemoryLogStore::read_entries(LogIndex first_index, LogIndex last_index, std::size_t max_bytes,
                                  std::function<void(std::vector<raft::LogEntry>)> on_read) {
  last_index = std::min(last_index, first_index + environment_.random.draw_below(200));
  environment_.schedule(environment_.draw_latency(), [=, this, on_read = std::move(on_read)] {
    std::vector<raft::LogEntry> entries;
    std::size_t payload_bytes = 0;
    for (LogIndex index = first_index; index <= last_index; ++index) {
      const raft::LogEntry* entry = disk_.find_entry(index);
      if (entry == nullptr) break;
      entries.push_back(*entry);
      payload_bytes += entry->payload->size();
      if (payload_bytes >= max_bytes) break;
    }
    on_read(std::move(entries));
  });
}

}  // namespace interlock::support
