#include "sql/operators/sort_cutoff.h"

#include <optional>
#include <string>
#include <utility>

#include "base/error.h"
#include "sql/operators/external_sorter.h"
#include "sql/operators/row_operators.h"

namespace interlock::sql {
namespace {

constexpr std::size_t max_cutoff_chunk_bytes = std::size_t{64} << 10;

class CutoffFilter final : public UnaryOperator {
 public:
  CutoffFilter(OperatorPointer input, ColumnIds columns, std::shared_ptr<const SortCutoff> cutoff)
      : UnaryOperator(std::move(input), Continuation::may_fail),
        columns_(std::move(columns)),
        cutoff_(std::move(cutoff)) {}

 private:
  bool produce_rows(Frame& frame, RowConsumer consumer) const override {
    if (get_row_bound(frame, cutoff_->bound_column) > SortCutoff::max_row_bound)
      return input_->run(frame, consumer);
    const ExternalSorter& sorter = *cutoff_->get_sorter(frame);
    std::optional<ExternalSorter> chunk(std::in_place, frame);
    const auto flush_chunk = [&] {
      bool should_continue = true;
      chunk->visit_sorted([&](std::string_view key, std::string_view record) {
        if (!sorter.accepts_key(key)) return false;
        frame.load_columns(columns_, record);
        return should_continue = consumer();
      });
      return should_continue;
    };
    std::string key;
    std::string record;
    const auto add_row = [&] {
      compute_key(frame, key);
      if (!sorter.accepts_key(key)) return true;
      record.clear();
      frame.save_columns(columns_, record);
      chunk->add_record(key, record);
      if (chunk->get_byte_count() < max_cutoff_chunk_bytes) return true;
      if (!flush_chunk()) return false;
      chunk.emplace(frame);
      frame.load_columns(columns_, record);
      return true;
    };
    return input_->run(frame, add_row) && flush_chunk();
  }

  // A data exception must be raised only if the row passes the joins and filters. So such a row
  // gets the empty key, which precedes every other, and the projection above evaluates it again.
  void compute_key(Frame& frame, std::string& key) const {
    key.clear();
    try {
      for (const auto& [id, value] : cutoff_->key_columns) frame.values[id] = frame.evaluate(value);
    } catch (const Error& error) {
      if (error.code.starts_with("22") || error.code == error_code::feature_not_supported) return;
      throw;
    }
    append_sort_key(cutoff_->keys, frame.values, key);
  }

  ColumnIds columns_;
  std::shared_ptr<const SortCutoff> cutoff_;
};

}  // namespace

OperatorPointer make_cutoff_filter(OperatorPointer input, ColumnIds columns,
                                   std::shared_ptr<const SortCutoff> cutoff) {
  return std::make_unique<CutoffFilter>(std::move(input), std::move(columns), std::move(cutoff));
}

}  // namespace interlock::sql
