#pragma once

#include <absl/container/btree_map.h>

#include <string_view>

#include "base/ids.h"
#include "base/inline_string.h"
#include "kv/column_mask.h"
#include "lock/lock_table.h"

namespace interlock::txn {

// The write locks that provisional commits have released. A later holder that reads those columns
// depends on such a commit. Not thread-safe. See docs/standby.md.
class ProvisionalWrites {
 public:
  // `lock` has one key, and its commit is final once the entry at `intent_index` is witnessed.
  void add_lock(const lock::LockRequest& lock, LogIndex intent_index);
  // Forgets the keys whose commits are all final.
  void remove_final_keys(LogIndex witnessed_index);

  // Returns an index whose witness makes every write final that the holder of `lock` may read.
  LogIndex find_required_index(const lock::LockRequest& lock) const;
  // The same for any row.
  LogIndex get_max_index() const { return max_index_; }

 private:
  struct Writes {
    kv::ColumnMask columns;
    LogIndex intent_index = 0;
  };

  absl::btree_map<InlineKey, Writes, BytesLess> keys_;
  LogIndex max_index_ = 0;
};

}  // namespace interlock::txn
