#pragma once

#include <absl/container/flat_hash_set.h>

#include <boost/container/deque.hpp>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/inline_string.h"
#include "kv/row_store.h"
#include "txn/participant/held_locks.h"

namespace interlock::txn {

// The leader's rows as of its last proposed record: the store, under the writes that are proposed
// but not yet applied. It lets a participant release locks before its decision record is durable,
// and lets each commit of an update build on the one before. Not thread-safe.
class CommittedRows {
 public:
  explicit CommittedRows(const kv::RowReader& store) : store_(store) {}

  bool read_row(std::string_view key, std::string& row) const;
  // For a small row that most operations read. An absent row equals the empty `value`.
  bool has_value(std::string_view key, std::string_view value) const;

  // `batch` erases no range, and its updates are ignored. `record_number` never decreases.
  void add_writes(std::string_view batch, std::uint64_t record_number);
  // Adds one row, in which only `changed_columns` are new.
  void add_row(std::string_view key, std::optional<std::string_view> row,
               kv::ColumnMask changed_columns, std::uint64_t record_number);
  // Forgets the writes of the records through `record_number`, which the store now has.
  void remove_applied_writes(std::uint64_t record_number);

  // True if the store is out of date for a column that `locks` read.
  bool has_unapplied_writes(const HeldLocks& locks) const;

  const kv::RowReader& get_store() const { return store_; }

 private:
  struct UnappliedWrite {
    std::uint64_t record_number;
    std::size_t key_hash;
    kv::ColumnMask changed_columns;
    InlineKey key;
    std::optional<InlineString<88>> row;
  };

  struct HashedKey {
    std::string_view key;
    std::size_t hash;
  };
  // The last write of a key.
  struct Slot {
    mutable const UnappliedWrite* write;
  };
  struct SlotHash {
    using is_transparent = void;
    std::size_t operator()(const HashedKey& key) const { return key.hash; }
    std::size_t operator()(const Slot& slot) const { return slot.write->key_hash; }
  };
  struct SlotEqual {
    using is_transparent = void;
    bool operator()(const Slot& slot, const HashedKey& key) const {
      return slot.write->key == key.key;
    }
    bool operator()(const Slot& left, const Slot& right) const { return left.write == right.write; }
  };

  struct CheckedRow {
    InlineKey key;
    std::string value;
  };

  const kv::RowReader& store_;
  mutable std::vector<CheckedRow> checked_rows_;  // By has_value(), since they last changed.
  absl::flat_hash_set<Slot, SlotHash, SlotEqual> last_writes_;
  // In the order of their records.
  boost::container::deque<UnappliedWrite, void,
                          boost::container::deque_options_t<boost::container::block_size<64>>>
      writes_;
};

}  // namespace interlock::txn
