#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <cstdint>
#include <memory>
#include <mutex>
#include <string_view>
#include <vector>

#include "kv/operation_executor.h"
#include "proto/operation.pb.h"
#include "sql/execute/program_definition.h"

// A *watch* tells whether a table was written since an earlier transaction, and holds no lock in
// between. It is in the memory of each site's leader, so a new leader reports it as broken. So does
// a write that later aborts. Cluster version 5.
namespace interlock::sql {

struct TableWatch {
  std::uint64_t id = 0;  // Random, and drawn again for each attempt to start it.
  std::shared_ptr<const Table> table;
  // If not empty, only a write that may remove a value of these columns breaks it.
  std::vector<std::uint32_t> key_columns;
};

enum class WatchAction : std::uint8_t {
  start,     // Waits for the table's open writers. Fails with stale_catalog for another version.
  renew,     // Takes no lock. A watch expires after kv::max_lease_duration without this.
  validate,  // As renew, and keeps the rows unchanged until its transaction ends.
};

proto::Operation make_watch_operation(WatchAction action, const TableWatch& watch);
bool is_watch_intact(const proto::OperationResult& result);

// The intact watches of one site. Thread-safe.
class TableWatches {
 public:
  // Throws Error.
  proto::OperationResult run_operation(std::string_view arguments, kv::TransactionView& view);

  bool is_empty() const { return is_empty_.load(std::memory_order_acquire); }
  // Call it once a program has changed rows of `table`, before its operation ends.
  void record_write(const Table& table, const ProgramDefinition& write, kv::TransactionView& view);
  // Likewise for the row at `key`, whose counters have changed without a program.
  void record_reservation(std::string_view key);

 private:
  struct Entry {
    KeySpace key_space{};  // Of the table's rows.
    std::vector<std::uint32_t> key_columns;
    kv::LeaderTime renewal_time;
  };

  std::atomic<bool> is_empty_ = true;
  std::mutex mutex_;  // Protects entries_.
  absl::flat_hash_map<std::uint64_t, Entry> entries_;
};

}  // namespace interlock::sql
