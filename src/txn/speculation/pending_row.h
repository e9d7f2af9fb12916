#pragma once

#include <absl/container/inlined_vector.h>

#include <cstddef>
#include <list>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "kv/operation_executor.h"
#include "kv/write_batch.h"

namespace interlock::txn {

// An operation runs at most this often to find out whether pending changes alter its result.
inline constexpr std::size_t max_combination_count = 64;

// One independent way in which a row may differ, and the alternative that the current run assumes.
struct Choice {
  std::size_t count = 1;  // Alternative 0 leaves the row as it is.
  std::size_t index = 0;
  bool is_listed = false;
};

// Enumerates the combinations of the choices that an operation meets, depth first. Runs are
// deterministic, so one that repeats the leading choices of the last meets them in the same order.
class ChoiceStack {
 public:
  std::size_t choose_alternative(Choice& choice);
  // Returns false after the last combination.
  bool advance_combination();
  bool empty() const { return choices_.empty(); }

 private:
  std::vector<Choice*> choices_;
};

// The values that a row may have if any subset of its pending changes takes effect. Assignments
// win column by column, so each column is a choice of its own.
class UncertainRow {
 public:
  explicit UncertainRow(std::optional<std::string> stored_row) {
    rows_.push_back(std::move(stored_row));
  }

  // The views of `write` must outlive this object.
  void add_change(const kv::Write& write);

  // Sets `row` to the value that the current run assumes, which is right only for `columns`.
  // Returns false if those have too many possible values.
  bool choose_row(kv::ColumnMask columns, ChoiceStack& choices,
                  const kv::OperationExecutor& executor, std::optional<std::string>& row);

  // True if the row is present, and within the bounds after `own_update`, in every combination.
  // Bounds are intervals, so this takes time linear in the changes.
  bool grants_reservation(const kv::Reservation& reservation, std::string_view own_update,
                          const kv::OperationExecutor& executor) const;

 private:
  struct ColumnChoice {
    kv::ColumnMask column;
    std::vector<std::string> updates;  // For the alternatives from 1.
    Choice choice;
  };

  bool add_column_choices(kv::ColumnMask columns);

  absl::InlinedVector<std::optional<std::string>, 1>
      rows_;  // The stored one, and those that replace it.
  Choice row_choice_;
  absl::InlinedVector<std::string_view, 4> updates_;
  std::list<ColumnChoice> column_choices_;
  kv::ColumnMask expanded_columns_;  // Those that `column_choices_` covers.
};

}  // namespace interlock::txn
