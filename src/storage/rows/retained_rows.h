#pragma once

#include <cstdint>
#include <memory>
#include <mutex>
#include <vector>

#include "kv/key_range.h"

namespace rocksdb {
class Iterator;
}  // namespace rocksdb

namespace interlock::storage {

// The rows of a snapshot whose files are about to be deleted. A RocksDB snapshot does not keep
// those files, but an open iterator does. RocksDB cannot copy an iterator, so all readers share
// this one. Thread-safe.
class RetainedRows {
 public:
  // `iterator` has no bounds. `empty_ranges` are those of its snapshot when it was created.
  RetainedRows(std::unique_ptr<rocksdb::Iterator> iterator, std::vector<kv::KeyRange> empty_ranges);
  ~RetainedRows();

  // The result is for one thread, and must be destroyed before this object. It is invalid after any
  // move that ends outside `range`.
  std::unique_ptr<rocksdb::Iterator> create_iterator(kv::KeyRange range);
  const std::vector<kv::KeyRange>& get_empty_ranges() const { return empty_ranges_; }

 private:
  class RangeIterator;

  const std::vector<kv::KeyRange> empty_ranges_;
  std::mutex mutex_;  // Guards the members below.
  const std::unique_ptr<rocksdb::Iterator> iterator_;
  std::uint64_t move_count_ = 0;
};

}  // namespace interlock::storage
