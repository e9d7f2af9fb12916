#include "sql/operators/common_table.h"

#include "sql/operators/key_table.h"
#include "sql/operators/row_operators.h"
#include "sql/operators/spool.h"

namespace interlock::sql {
namespace {

struct TableState {
  bool is_started = false;
  std::unique_ptr<Spool> rows;  // Null until the query has ended.
};

void set_rows(Frame& frame, const CommonTablePlan& table, std::unique_ptr<Spool> rows) {
  frame.get_state<TableState>(&table) = {.rows = std::move(rows)};
  frame.clear_subquery_results(table.subqueries);
}

Continuation start_query(Frame& frame, const CommonTablePlan& table) {
  auto& state = frame.get_state<TableState>(&table);
  if (state.rows) return Continuation::cannot_fail;
  const ScopedValue not_probing(frame.is_probing, false);
  return std::exchange(state.is_started, true) ? Continuation::more_rounds
                                               : table.query->start(frame);
}

const Spool& get_rows(Frame& frame, const CommonTablePlan& table) {
  auto& state = frame.get_state<TableState>(&table);
  if (state.rows) return *state.rows;
  // The query runs only once, so a probe must not abandon it.
  const ScopedValue not_probing(frame.is_probing, false);
  auto rows = std::make_unique<Spool>(frame);
  table.query->run(frame, [&] {
    rows->add_row(table.columns);
    return true;
  });
  return *(state.rows = std::move(rows));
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
    if (is_eager_ && table_->is_referenced) {
      start_query(frame, *table_);
      get_rows(frame, *table_);
    }
    const Continuation work = input_->start(frame);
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
  TableReference(const CommonTablePlan& table, ColumnIds columns)
      : table_(table), columns_(std::move(columns)) {}

 private:
  Continuation start_inputs(Frame& frame) const override { return start_query(frame, table_); }

  bool produce_rows(Frame& frame, RowConsumer consumer) const override {
    return get_rows(frame, table_).replay_rows(columns_, consumer);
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

OperatorPointer make_table_reference(const CommonTablePlan& table, ColumnIds columns) {
  return std::make_unique<TableReference>(table, std::move(columns));
}

}  // namespace interlock::sql
