#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

namespace interlock::sql {

// What currval() and lastval() return. Transactions do not affect it. But a step of a batch takes
// its values before earlier steps have succeeded, and may then be skipped or repeated.
class SequenceHistory {
 public:
  std::optional<std::int64_t> find_value(std::uint64_t sequence_id) const;
  std::uint64_t get_last_sequence_id() const { return last_sequence_id_; }
  // `is_last` makes lastval() use this sequence.
  void record_value(std::uint64_t sequence_id, std::int64_t value, bool is_last);

  // What setval() needs to know of the session's earlier calls. Repeated steps do not undo it.
  struct Usage {
    std::string counter_key;
    // The numbers of the transactions that drew the value of find_value(), and that last received
    // a value from nextval(), currval() or lastval(). setval() clears the latter.
    std::optional<std::uint64_t> drawing_transaction;
    std::optional<std::uint64_t> receiving_transaction;
    // AdvisoryLocks::get_acquisition_count() at that receipt. The transactions under a lock from
    // before it can be the steps of one reservation.
    std::uint64_t lock_acquisition_count = 0;
    std::uint64_t move_count = 0;  // That of the origin, when that value was drawn.
    bool may_start_range = false;  // A standalone call has received that value.
    // Values that a refused reservation has taken from all sites, for the next attempt.
    struct SpareRange {
      std::int64_t first = 0;
      std::int64_t last = 0;
      std::uint64_t move_count = 0;  // A later setval() invalidates the range.
      bool is_drawn = false;         // `first` is the value of find_value().
    };
    std::optional<SpareRange> spare_range;
  };
  Usage& get_usage(std::uint64_t sequence_id) { return usages_[sequence_id]; }

  // True during a call by a statement that uses no table. Its result can only go to the client, and
  // its arguments only come from there.
  bool is_call_standalone = false;

  // Step numbers do not decrease until commit_steps().
  void begin_step(std::size_t step_number) { step_number_ = step_number; }
  void undo_steps_after(std::size_t step_number);
  void commit_steps() { undo_log_.clear(); }

 private:
  struct UndoEntry {
    std::size_t step_number;
    std::uint64_t sequence_id;
    std::optional<std::int64_t> value;
    std::uint64_t last_sequence_id;
  };

  absl::flat_hash_map<std::uint64_t, std::int64_t> values_;
  absl::flat_hash_map<std::uint64_t, Usage> usages_;
  std::uint64_t last_sequence_id_ = 0;
  std::size_t step_number_ = 0;
  std::vector<UndoEntry> undo_log_;  // At most one entry for each step and sequence.
};

}  // namespace interlock::sql
