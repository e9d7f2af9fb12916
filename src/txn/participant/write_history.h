#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/inlined_vector.h>

#include <cstddef>
#include <cstdint>
#include <functional>
#include <string>
#include <string_view>

#include "kv/operation_view.h"
#include "txn/participant/write_buffer.h"

namespace interlock::txn {

// The earlier states of one transaction's WriteBuffer at one site, for the operations with a
// read_statement_number. It is empty unless a statement or a cursor reads after a later write. Like
// the buffer it is never logged.
//
// ROLLBACK TO leaves it unchanged. A statement that outlives the rollback began before the
// savepoint, so the state at its start is not undone.
class WriteHistory {
 public:
  // Call these before the corresponding changes to `writes`, which `operation` makes.
  void record_merge(const WriteBuffer& writes, const WriteBuffer& later,
                    const kv::OperationView& operation);
  void record_write(const WriteBuffer& writes, std::string_view key,
                    const kv::OperationView& operation);

  // Returns the state of `key` when the statement `read_statement_number` began. Returns null if
  // that is its current state, or if the number is 0.
  const WriteBuffer::KeyState* find_state(std::string_view key,
                                          std::uint64_t read_statement_number) const;

  // True if it has states, and no operation from `operation` on reads one.
  bool is_obsolete(const kv::OperationView& operation) const {
    return !versions_.empty() && max_statement_number_ < operation.min_read_statement_number;
  }
  // An upper estimate, as WriteBuffer::get_memory_bytes().
  std::size_t get_memory_bytes() const { return memory_bytes_; }

 private:
  // The state of a key before its first write with `statement_number`, or a higher one.
  struct Version {
    std::uint64_t statement_number = 0;
    WriteBuffer::KeyState state;
  };

  // Each key's versions are in ascending order.
  absl::btree_map<std::string, absl::InlinedVector<Version, 1>, std::less<>> versions_;
  std::uint64_t max_statement_number_ = 0;
  std::size_t memory_bytes_ = 0;
};

}  // namespace interlock::txn
