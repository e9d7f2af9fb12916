#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "kv/operation_view.h"
#include "txn/participant/write_buffer.h"

namespace interlock::txn {

// What ROLLBACK TO needs to restore one transaction's WriteBuffer at one site. It is empty while
// the transaction has no savepoint. Like the buffer it is never logged, because a new leader aborts
// every transaction that is not prepared. Locks are not undone: the client may have acted on what
// it read under them.
class UndoLog {
 public:
  // Undoes the writes that `part` rolls back, and prepares to record those of its operations.
  // Returns the keys of the reservations that the lock table must revoke, newest first.
  [[nodiscard]] std::vector<std::string> begin_part(const kv::PartView& part, WriteBuffer& writes);
  // True if begin_part() may take too long for the replica thread.
  bool is_expensive(const kv::PartView& part, const WriteBuffer& writes) const;

  // Call these before the corresponding changes to `writes`.
  void record_merge(const WriteBuffer& writes, const WriteBuffer& later);
  void record_write(const WriteBuffer& writes, std::string_view key);
  void record_reservation(std::string_view key);

 private:
  struct Entry {
    std::string key;
    WriteBuffer::KeyState state;  // Before a write.
  };

  // The state before the first part with `savepoint`.
  struct Mark {
    std::uint64_t savepoint;
    std::size_t entry_count;
    std::size_t reservation_count;
    std::size_t dropped_range_count;
    std::size_t byte_count;
  };

  std::vector<Mark>::const_iterator find_mark(std::uint64_t savepoint) const;
  static void undo_entry(Entry& entry, WriteBuffer& writes);

  std::vector<Mark> marks_;  // In ascending order. Nothing is recorded while it is empty.
  std::vector<Entry> entries_;
  std::vector<std::string> reserved_keys_;
};

}  // namespace interlock::txn
