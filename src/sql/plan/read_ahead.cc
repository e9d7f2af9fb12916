#include "sql/plan/read_ahead.h"

#include <absl/cleanup/cleanup.h>

#include "sql/operators/chunk_sizer.h"
#include "sql/operators/row_operators.h"
#include "sql/operators/spool.h"
#include "sql/plan/execution.h"

namespace interlock::sql {
namespace {

constexpr std::uint64_t max_chunk_size = 2048;
constexpr std::uint64_t first_chunk_size_below_limit = 32;

// Returns true if no probe was interrupted.
bool probe_rows(Execution& execution, const ReadAheadPlan& plan, ReadMemo& memo,
                absl::FunctionRef<void(RowConsumer)> replay, std::vector<bool>& is_complete) {
  const ScopedValue memo_scope(execution.probe_memo,
                               execution.is_probing ? execution.probe_memo : &memo);
  const ScopedValue probing(execution.is_probing, true);
  const ScopedValue in_advance(execution.is_running_in_advance, true);
  bool are_all_complete = true;
  std::size_t next_index = 0;
  replay([&] {
    const std::size_t index = next_index++;
    if (is_complete[index]) return true;
    execution.charge_row(10'000);  // For the exception.
    try {
      plan.probe(execution);
      is_complete[index] = true;
    } catch (const ProbeInterruption&) {
      are_all_complete = false;
    } catch (const Error&) {
      // An uncorrelated subquery runs its round at once, in which an earlier write may fail.
      if (execution.needs_rollback()) throw;
      is_complete[index] = true;  // The consumer reports it, if it needs this row.
    }
    return true;
  });
  return are_all_complete;
}

std::uint64_t get_first_chunk_size(const Frame& frame, const ReadAheadPlan& plan) {
  if (plan.uses_chunk_sizer) return 1;
  if (plan.row_bound) return std::min(get_row_bound(frame, plan.row_bound), max_chunk_size);
  return plan.may_stop_early ? first_chunk_size_below_limit : max_chunk_size;
}

std::uint64_t grow_chunk_size(std::uint64_t chunk_size) {
  return std::min(4 * chunk_size, max_chunk_size);
}

// Fills `memo`, the last of Execution::read_memos. `replay` loads the `row_count` rows.
void probe_chunk(Execution& execution, const ReadAheadPlan& plan, ReadMemo& memo,
                 std::size_t row_count, absl::FunctionRef<void(RowConsumer)> replay) {
  if (!execution.is_probing) execution.probed_owners.clear();
  std::vector<bool> is_complete(row_count);
  // A single row gains nothing.
  while (is_complete.size() > 1 && !probe_rows(execution, plan, memo, replay, is_complete)) {
    // A probe also ends at a step that it must leave to the consumer, such as a routine's error.
    if (!execution.has_queued_operations()) break;
    // Inside another probe, this interrupts that one too.
    execution.wait_for_queue();
  }
}

class ReadAhead final : public UnaryOperator {
 public:
  ReadAhead(OperatorPointer input, ReadAheadPlan plan)
      : UnaryOperator(std::move(input), Continuation::more_rounds), plan_(std::move(plan)) {}

 private:
  bool produce_rows(Frame& frame, RowConsumer consumer) const override {
    std::uint64_t chunk_size = get_first_chunk_size(frame, plan_);
    ChunkSizer sizer(get_row_bound(frame, plan_.row_bound));
    std::uint64_t row_count = 0;
    std::uint64_t output_row_count = 0;
    const auto test_row = [&] {
      if (!frame.evaluate_all(plan_.conditions)) return true;
      ++output_row_count;
      return consumer();
    };
    Spool chunk(frame);
    const bool should_continue = input_->run(frame, [&] {
      chunk.add_row(plan_.columns);
      if (chunk.get_record_count() < chunk_size &&
          (!plan_.is_bounded_by_fetch ||
           chunk.get_record_count() < frame.get_awaited_row_count())) {
        return true;
      }
      row_count += chunk.get_record_count();
      const bool needs_rows = produce_chunk(Execution::from(frame), chunk, test_row);
      chunk_size =
          plan_.uses_chunk_sizer
              ? std::min(sizer.compute_next_size(row_count, output_row_count), max_chunk_size)
              : grow_chunk_size(chunk_size);
      return needs_rows;
    });
    return should_continue && produce_chunk(Execution::from(frame), chunk, test_row);
  }

  // Leaves the chunk's last row in the frame, as the input expects.
  bool produce_chunk(Execution& execution, Spool& chunk, RowConsumer consumer) const {
    ReadMemo memo;
    execution.read_memos.push_back(&memo);
    const absl::Cleanup remove_memo = [&] { execution.read_memos.pop_back(); };
    const std::size_t row_count = chunk.get_record_count();
    bool needs_rows = true;
    for (std::size_t begin = 0, probed_count = row_count; begin < row_count && needs_rows;) {
      const std::size_t end = std::min(row_count, begin + probed_count);
      probe_chunk(execution, plan_, memo, end - begin,
                  [&](RowConsumer visitor) { visit_rows(execution, chunk, begin, end, visitor); });
      const std::uint64_t change_count = execution.cursor_state.change_count;
      const auto is_memo_current = [&] {
        return execution.cursor_state.change_count == change_count;
      };
      visit_rows(execution, chunk, begin, end, [&] {
        ++begin;
        needs_rows = consumer();
        return needs_rows && is_memo_current();
      });
      // A client that writes after each fetch would waste large probes, so they start small again.
      probed_count = is_memo_current() ? grow_chunk_size(probed_count) : 1;
    }
    chunk.clear();
    return needs_rows;
  }

  void visit_rows(Frame& frame, const Spool& chunk, std::size_t begin, std::size_t end,
                  RowConsumer visitor) const {
    Spool::Reader reader(chunk);
    reader.seek_record(begin);
    for (std::string_view record; begin++ < end && reader.read_record(record);) {
      frame.load_columns(plan_.columns, record);
      if (!visitor()) return;
    }
  }

  ReadAheadPlan plan_;
};

}  // namespace

OperatorPointer make_read_ahead(OperatorPointer input, ReadAheadPlan plan) {
  return std::make_unique<ReadAhead>(std::move(input), std::move(plan));
}

}  // namespace interlock::sql
