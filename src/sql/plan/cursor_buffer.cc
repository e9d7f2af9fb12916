#include "sql/plan/cursor_buffer.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <string_view>
#include <utility>

#include "sql/operators/row_operators.h"
#include "sql/operators/spool.h"
#include "sql/plan/execution.h"
#include "sql/plan/gateway_operators.h"

namespace interlock::sql {
namespace {

Task<> mark_reads_finished(StatementContext& context) {
  context.mark_reads_finished();
  co_return;
}

class EarlyReads final : public UnaryOperator {
 public:
  EarlyReads(OperatorPointer input, std::vector<EarlyRead> reads)
      : UnaryOperator(std::move(input), Continuation::more_rounds), reads_(std::move(reads)) {}

 private:
  bool produce_rows(Frame& frame, RowConsumer consumer) const override {
    return input_->run(frame, [&] {
      evaluate_early_reads(frame, reads_);
      return consumer();
    });
  }

  std::vector<EarlyRead> reads_;
};

// One run of a CursorBuffer.
class BufferRun {
 public:
  BufferRun(Execution& execution, const CursorBufferPlan& plan, RowConsumer consumer)
      : execution_(execution), plan_(plan), consumer_(consumer), rows_(execution) {}

  bool produce_rows(const Operator& input) {
    const std::uint64_t max_row_count = get_row_bound(execution_, plan_.rows.row_bound);
    std::uint64_t row_count = 0;
    std::optional<Error> error;  // It follows `rows_`.
    try {
      input.run(execution_, [&] { return add_row() && ++row_count < max_row_count; });
    } catch (const Error& failure) {
      if (is_consuming_ || !has_rows() || !execution_.can_defer_error(failure)) throw;
      error = failure;
    }
    while (needs_rows_ && has_rows()) {
      if (must_finish_reads()) {
        execution_.wait_for_queue();
        execution_.use_context(mark_reads_finished);
        has_finished_reads_ = true;
        execution_.send_page();
      }
      produce_chunk();
    }
    if (needs_rows_ && error) throw std::move(*error);
    return needs_rows_;
  }

 private:
  bool has_rows() const { return next_index_ < rows_.get_record_count(); }
  bool must_finish_reads() const {
    return execution_.cursor_state.must_finish_reads && !has_finished_reads_;
  }
  bool has_stale_reads() const { return change_count_ != execution_.cursor_state.change_count; }

  // Takes the input's row. Returns false if no more are needed.
  bool add_row() {
    if (!plan_.rows.probe && !must_finish_reads()) {
      discard_stale_reads();
      return consume_row();
    }
    rows_.add_row(plan_.rows.columns);
    if (must_finish_reads() || rows_.get_record_count() < chunk_size_) return true;
    while (needs_rows_ && has_rows() && !must_finish_reads()) produce_chunk();
    if (has_rows()) {  // The input expects its last row in the frame.
      visit_rows(rows_.get_record_count() - 1, rows_.get_record_count(), [] { return true; });
    } else {
      rows_.clear();
      next_index_ = 0;
    }
    return needs_rows_;
  }

  // Ends early when the transaction is about to write, or has changed what the probes have read.
  void produce_chunk() {
    discard_stale_reads();
    const std::size_t begin = next_index_;
    std::size_t end = rows_.get_record_count();
    ReadMemo memo;
    execution_.read_memos.push_back(&memo);
    const absl::Cleanup remove_memo = [&] { execution_.read_memos.pop_back(); };
    if (plan_.rows.probe) {
      end = std::min<std::size_t>(end, begin + chunk_size_);
      chunk_size_ = grow_chunk_size(chunk_size_);
      probe_chunk(execution_, plan_.rows, memo, end - begin,
                  [&](RowConsumer visitor) { visit_rows(begin, end, visitor); });
    }
    visit_rows(begin, end, [&] {
      ++next_index_;
      return consume_row() && !must_finish_reads() && !has_stale_reads();
    });
  }

  bool consume_row() {
    is_consuming_ = true;  // It stays set if the consumer throws.
    needs_rows_ = consumer_();
    is_consuming_ = false;
    return needs_rows_;
  }

  // A client that writes after each fetch would waste large chunks, so they grow from one row
  // again.
  void discard_stale_reads() {
    if (!has_stale_reads()) return;
    change_count_ = execution_.cursor_state.change_count;
    execution_.clear_subquery_results(plan_.routine_subqueries);
    execution_.clear_read_memos();
    chunk_size_ = 1;
  }

  void visit_rows(std::size_t begin, std::size_t end, RowConsumer visitor) const {
    Spool::Reader reader(rows_);
    reader.seek_record(begin);
    for (std::string_view record; begin++ < end && reader.read_record(record);) {
      execution_.load_columns(plan_.rows.columns, record);
      if (!visitor()) return;
    }
  }

  Execution& execution_;
  const CursorBufferPlan& plan_;
  RowConsumer consumer_;
  Spool rows_;
  std::size_t next_index_ = 0;  // In `rows_`.
  std::uint64_t chunk_size_ = get_first_chunk_size(execution_, plan_.rows);
  std::uint64_t change_count_ = execution_.cursor_state.change_count;
  bool needs_rows_ = true;
  bool is_consuming_ = false;
  bool has_finished_reads_ = false;
};

class CursorBuffer final : public UnaryOperator {
 public:
  CursorBuffer(OperatorPointer input, CursorBufferPlan plan)
      : UnaryOperator(std::move(input), Continuation::more_rounds), plan_(std::move(plan)) {}

 private:
  bool produce_rows(Frame& frame, RowConsumer consumer) const override {
    return BufferRun(Execution::from(frame), plan_, consumer).produce_rows(*input_);
  }

  CursorBufferPlan plan_;
};

}  // namespace

void evaluate_early_reads(Frame& frame, const std::vector<EarlyRead>& reads) {
  for (const auto& [column, error_column] : reads) {
    if (error_column) {
      evaluate_guarded(Execution::from(frame), column, *error_column);
    } else {
      frame.values[column.id] = frame.evaluate(column.value);
    }
  }
}

OperatorPointer add_early_reads(OperatorPointer input, std::vector<EarlyRead> reads) {
  if (reads.empty()) return input;
  return std::make_unique<EarlyReads>(std::move(input), std::move(reads));
}

OperatorPointer add_cursor_buffer(OperatorPointer input, CursorBufferPlan plan) {
  return std::make_unique<CursorBuffer>(std::move(input), std::move(plan));
}

}  // namespace interlock::sql
