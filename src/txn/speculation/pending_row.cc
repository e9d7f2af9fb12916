#include "txn/speculation/pending_row.h"

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <algorithm>
#include <cstdint>
#include <utility>

#include "kv/column_update.h"

namespace interlock::txn {
namespace {

using Kind = kv::ColumnChange::Kind;

// What the pending updates may do to one column.
struct ColumnOutcomes {
  // Returns false if a sum overflows, or there are too many.
  bool add_delta(std::int64_t delta) {
    for (std::int64_t sum : std::vector(sums.begin(), sums.end())) {
      if (__builtin_add_overflow(sum, delta, &sum)) return false;
      sums.insert(sum);
    }
    return sums.size() <= max_combination_count;
  }

  absl::btree_set<std::string_view> values;
  absl::btree_set<std::int64_t> sums{0};  // Of the subsets of the deltas.
};

}  // namespace

std::size_t ChoiceStack::choose_alternative(Choice& choice) {
  if (choice.count > 1 && !std::exchange(choice.is_listed, true)) choices_.push_back(&choice);
  return choice.index;
}

bool ChoiceStack::advance_combination() {
  for (; !choices_.empty(); choices_.pop_back()) {
    Choice& last = *choices_.back();
    if (++last.index < last.count) return true;
    last = {last.count};
  }
  return false;
}

void UncertainRow::add_change(const kv::Write& write) {
  if (write.kind == kv::WriteKind::update) return updates_.push_back(write.value);
  std::optional<std::string> row;
  if (write.kind == kv::WriteKind::put) row = write.value;
  if (std::ranges::count(rows_, row) == 0) rows_.push_back(std::move(row));
  row_choice_.count = rows_.size();
}

bool UncertainRow::add_column_choices(kv::ColumnMask columns) {
  absl::btree_map<std::uint32_t, ColumnOutcomes> outcomes;
  absl::btree_map<std::uint32_t, std::string_view> fill_values;
  bool is_bounded = true;
  for (const std::string_view update : updates_) {
    kv::visit_column_changes(update, [&](const kv::ColumnChange& change) {
      if (change.kind == Kind::fill) {
        fill_values[change.column] = change.value;
      } else if (!columns.intersects(kv::ColumnMask::from_column(change.column))) {
        return;
      } else if (change.kind == Kind::assign) {
        outcomes[change.column].values.insert(change.value);
      } else {
        is_bounded = is_bounded && outcomes[change.column].add_delta(change.delta);
      }
    });
  }
  if (!is_bounded) return false;

  std::string fills;  // The stored row may predate a column that an alternative changes.
  for (const auto& [column, value] : fill_values) {
    kv::append_column_change(fills, {Kind::fill, column, value});
  }
  for (const auto& [column, outcome] : outcomes) {
    ColumnChoice assignment{kv::ColumnMask::from_column(column)};
    ColumnChoice addition = assignment;
    for (const std::string_view value : outcome.values) {
      kv::append_column_change(assignment.updates.emplace_back(fills),
                               {Kind::assign, column, value});
    }
    for (const std::int64_t sum : outcome.sums) {
      if (sum == 0) continue;
      kv::append_column_change(addition.updates.emplace_back(fills), {Kind::add, column, {}, sum});
    }
    for (ColumnChoice* added : {&assignment, &addition}) {
      added->choice.count += added->updates.size();
      if (!added->updates.empty()) column_choices_.push_back(std::move(*added));
    }
  }
  expanded_columns_ |= columns;
  return true;
}

bool UncertainRow::choose_row(kv::ColumnMask columns, ChoiceStack& choices,
                              const kv::OperationExecutor& executor,
                              std::optional<std::string>& row) {
  const kv::ColumnMask new_columns = columns - expanded_columns_ - kv::ColumnMask::existence;
  if (!new_columns.empty() && !add_column_choices(new_columns)) return false;
  row = rows_[choices.choose_alternative(row_choice_)];
  for (ColumnChoice& column : column_choices_) {
    if (!row || !columns.intersects(column.column)) continue;
    if (const std::size_t index = choices.choose_alternative(column.choice); index != 0) {
      executor.apply_uncommitted_update(*row, column.updates[index - 1]);
    }
  }
  return true;
}

bool UncertainRow::grants_reservation(const kv::Reservation& reservation,
                                      std::string_view own_update,
                                      const kv::OperationExecutor& executor) const {
  return std::ranges::all_of(rows_, [&](const std::optional<std::string>& row) {
    if (!row) return false;
    std::string own_row;
    if (!own_update.empty()) executor.apply_uncommitted_update(own_row = *row, own_update);
    return kv::evaluate_reservation(reservation, own_update.empty() ? *row : own_row, updates_,
                                    executor) == kv::ReservationOutcome::granted;
  });
}

}  // namespace interlock::txn
