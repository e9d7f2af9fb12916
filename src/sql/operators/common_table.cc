#include "sql/operators/common_table.h"

#include <algorithm>
#include <cstddef>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "sql/operators/key_table.h"
#include "sql/operators/row_operators.h"
#include "sql/operators/spool.h"

namespace interlock::sql {
namespace {

constexpr std::size_t first_partial_row_count = 16;
constexpr std::size_t partial_run_growth_factor = 8;
// The next run holds the rows of a partial one in memory, so a larger one continues to its end.
constexpr std::size_t max_partial_bytes = std::size_t{8} << 20;

struct TableState {
  bool is_started = false;
  bool is_repeated = false;  // It runs for each probed row. Otherwise a probe must not abandon it.
  std::shared_ptr<const Spool> rows;          // Null until the query has ended.
  std::shared_ptr<const Spool> leading_rows;  // Of the last partial run.
  std::shared_ptr<Spool> suspended_rows;      // Those that the coroutine has produced.
  std::string last_record;                    // Of `suspended_rows`.
};

void set_rows(Frame& frame, const CommonTablePlan& table, std::unique_ptr<Spool> rows) {
  if (table.allows_suspension) frame.discard_coroutine(&table);
  frame.get_state<TableState>(&table) = {.rows = std::move(rows)};
  frame.clear_subquery_results(table.subqueries);
}

Continuation start_query(Frame& frame, const CommonTablePlan& table) {
  auto& state = frame.get_state<TableState>(&table);
  if (state.rows) return Continuation::cannot_fail;
  const ScopedValue probing(frame.is_probing, frame.is_probing && state.is_repeated);
  return state.leading_rows || std::exchange(state.is_started, true) ? Continuation::more_rounds
                                                                     : table.query->start(frame);
}

// Runs the query until it ends or has `max_row_count` rows. The rows of an earlier partial run keep
// their positions, although this run may produce them in another order.
void compute_rows(Frame& frame, const CommonTablePlan& table, std::size_t max_row_count) {
  auto& state = frame.get_state<TableState>(&table);
  const ScopedValue probing(frame.is_probing, frame.is_probing && state.is_repeated);
  auto rows = std::make_shared<Spool>(frame);
  KeyTable known_rows;
  std::vector<std::size_t> known_counts;  // By the number in `known_rows`.
  MemoryGrant grant(frame);
  if (state.leading_rows) {
    Spool::Reader reader(*state.leading_rows);
    for (std::string_view record; reader.read_record(record);) {
      frame.charge_row(record.size());
      rows->add_record(record);
      const std::size_t number = known_rows.insert_key(record).number;
      known_counts.resize(known_rows.size());
      ++known_counts[number];
      grant.grow(known_rows.get_byte_count());
    }
    table.query->start(frame);
  }
  std::string record;
  const bool has_ended = table.query->run(frame, [&] {
    record.clear();
    frame.save_columns(table.columns, record);
    const auto number = known_counts.empty() ? std::nullopt : known_rows.find_key(record);
    if (number && known_counts[*number] != 0) {
      --known_counts[*number];
    } else {
      rows->add_record(record);
    }
    return rows->get_record_count() < max_row_count || rows->get_byte_count() > max_partial_bytes;
  });
  state.leading_rows.reset();
  (has_ended ? state.rows : state.leading_rows) = std::move(rows);
}

// Adds a row to TableState::suspended_rows, unless the query ends.
void compute_next_row(Frame& frame, const CommonTablePlan& table) {
  auto& state = frame.get_state<TableState>(&table);
  if (!state.suspended_rows) state.suspended_rows = std::make_shared<Spool>(frame);
  const bool has_ended = frame.resume_coroutine(&table, [&frame, &table] {
    start_query(frame, table);
    auto& own_state = frame.get_state<TableState>(&table);
    table.query->run(frame, [&] {
      own_state.last_record.clear();
      frame.save_columns(table.columns, own_state.last_record);
      own_state.suspended_rows->add_record(own_state.last_record);
      frame.yield_coroutine();
      // A reference may have the same column ids.
      frame.load_columns(table.columns, own_state.last_record);
      return true;
    });
  });
  if (has_ended) state.rows = state.suspended_rows;
}

const Spool& get_rows(Frame& frame, const CommonTablePlan& table) {
  const auto& state = frame.get_state<TableState>(&table);
  while (state.suspended_rows && !state.rows) compute_next_row(frame, table);
  if (!state.rows) compute_rows(frame, table, no_row_limit);
  return *state.rows;
}

class With final : public UnaryOperator {
 public:
  With(OperatorPointer body, CommonTablePointer table, bool is_eager)
      : UnaryOperator(std::move(body), Continuation::cannot_fail),
        table_(std::move(table)),
        is_eager_(is_eager) {}

  void discard_rows(Frame& frame) const override { input_->discard_rows(frame); }

 private:
  Continuation start_inputs(Frame& frame) const override {
    set_rows(frame, *table_, nullptr);
    frame.get_state<TableState>(table_.get()).is_repeated = frame.record_probed_start(this);
    const auto complete_table = [&] {
      start_query(frame, *table_);
      get_rows(frame, *table_);
    };
    if (is_eager_ && table_->is_referenced && !table_->is_incremental) complete_table();
    const Continuation work = input_->start(frame);
    if (is_eager_ && table_->is_referenced && table_->is_incremental) complete_table();
    if (is_eager_ && !table_->is_referenced) {
      // As in PostgreSQL, this write follows that of the body.
      start_query(frame, *table_);
      table_->query->discard_rows(frame);
    }
    return work;
  }

  bool produce_rows(Frame& frame, RowConsumer consumer) const override {
    return input_->run(frame, consumer);
  }

  CommonTablePointer table_;
  bool is_eager_;
};

class TableReference final : public Operator {
 public:
  TableReference(const CommonTablePlan& table, ColumnIds columns, bool is_partial)
      : Operator(is_partial ? Continuation::more_rounds : Continuation::cannot_fail),
        table_(table),
        columns_(std::move(columns)),
        is_partial_(is_partial) {}

 private:
  Continuation start_inputs(Frame& frame) const override { return start_query(frame, table_); }

  bool produce_rows(Frame& frame, RowConsumer consumer) const override {
    if (!is_partial_) return get_rows(frame, table_).replay_rows(columns_, consumer);
    const auto& state = frame.get_state<TableState>(&table_);
    for (std::size_t row_count = 0;;) {
      // The consumer may replace the state's rows, through another reference.
      const std::shared_ptr<const Spool> rows = state.rows ? state.rows : state.leading_rows;
      if (!rows || rows->get_record_count() == row_count) {
        if (state.rows) return true;
        compute_rows(frame, table_,
                     std::max(first_partial_row_count, partial_run_growth_factor * row_count));
        continue;
      }
      Spool::Reader reader(*rows);
      reader.seek_record(row_count);
      for (std::string_view record; reader.read_record(record); ++row_count) {
        frame.load_columns(columns_, record);
        if (!consumer()) return false;
      }
    }
  }

  const CommonTablePlan& table_;
  ColumnIds columns_;
  bool is_partial_;
};

// Reads a table with CommonTablePlan::allows_suspension.
class IncrementalReference final : public Operator {
 public:
  IncrementalReference(const CommonTablePlan& table, ColumnIds columns)
      : table_(table), columns_(std::move(columns)) {}

 private:
  Continuation start_inputs(Frame& frame) const override {
    return table_.is_incremental ? Continuation::more_rounds : start_query(frame, table_);
  }

  bool produce_rows(Frame& frame, RowConsumer consumer) const override {
    const auto& state = frame.get_state<TableState>(&table_);
    // A coroutine would not share its rounds with the other probes.
    if (state.rows || (frame.is_probing && state.is_repeated && !table_.is_incremental))
      return get_rows(frame, table_).replay_rows(columns_, consumer);
    std::optional<Spool::Reader> reader;
    std::size_t reader_row_count = 0;  // A reader is invalid once the spool has grown.
    for (std::size_t index = 0;; ++index) {
      const auto get_row_count = [&] {
        return state.suspended_rows ? state.suspended_rows->get_record_count() : 0;
      };
      if (index == get_row_count() && !state.rows) compute_next_row(frame, table_);
      const std::size_t row_count = get_row_count();
      if (index == row_count) return true;
      std::string_view record = state.last_record;
      if (index + 1 < row_count) {
        if (std::exchange(reader_row_count, row_count) != row_count)
          reader.emplace(*state.suspended_rows).seek_record(index);
        reader.value().read_record(record);
      }
      frame.load_columns(columns_, record);
      if (!consumer()) return false;
    }
  }

  const CommonTablePlan& table_;
  ColumnIds columns_;
};

class Recursion final : public UnaryOperator {
 public:
  Recursion(OperatorPointer first_input, OperatorPointer second_input, logical::Recursion recursion,
            CommonTablePointer working_table)
      : UnaryOperator(std::move(first_input), Continuation::more_rounds),
        second_input_(std::move(second_input)),
        recursion_(std::move(recursion)),
        working_table_(std::move(working_table)) {}

 private:
  bool produce_rows(Frame& frame, RowConsumer consumer) const override {
    KeyTable seen_keys;
    MemoryGrant grant(frame);
    std::string key;
    auto new_rows = std::make_unique<Spool>(frame);
    const auto add_row = [&](std::size_t input) {
      copy_columns(frame, recursion_.input_columns[input], recursion_.columns);
      if (recursion_.is_distinct) {
        key.clear();
        frame.append_key(recursion_.columns, key);
        if (!seen_keys.insert_key(key).is_new) return true;
        grant.grow(seen_keys.get_byte_count());
      }
      new_rows->add_row(recursion_.columns);
      return consumer();
    };
    if (!input_->run(frame, [&] { return add_row(0); })) return false;
    while (new_rows->get_record_count() != 0) {
      set_rows(frame, *working_table_, std::exchange(new_rows, std::make_unique<Spool>(frame)));
      if (!second_input_->start_and_run(frame, [&] { return add_row(1); })) return false;
      if (frame.is_dry_run) break;
    }
    return true;
  }

  OperatorPointer second_input_;
  logical::Recursion recursion_;
  CommonTablePointer working_table_;
};

}  // namespace

OperatorPointer make_with(OperatorPointer body, CommonTablePointer table, bool is_eager) {
  return std::make_unique<With>(std::move(body), std::move(table), is_eager);
}

OperatorPointer make_recursion(OperatorPointer first_input, OperatorPointer second_input,
                               logical::Recursion recursion, CommonTablePointer working_table) {
  return std::make_unique<Recursion>(std::move(first_input), std::move(second_input),
                                     std::move(recursion), std::move(working_table));
}

OperatorPointer make_table_reference(const CommonTablePlan& table, ColumnIds columns,
                                     bool may_stop_early) {
  if (table.is_incremental || (may_stop_early && table.allows_suspension))
    return std::make_unique<IncrementalReference>(table, std::move(columns));
  return std::make_unique<TableReference>(table, std::move(columns),
                                          may_stop_early && table.allows_partial_runs);
}

}  // namespace interlock::sql
