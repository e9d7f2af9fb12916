#include "sql/plan/written_keys.h"

#include <memory>
#include <span>
#include <string>
#include <utility>

#include "sql/execute/row_codec.h"
#include "sql/plan/execution.h"
#include "sql/plan/write_completion.h"

namespace interlock::sql {
namespace {

std::span<const Value> get_table_row(const Frame& frame, const TableColumns& table) {
  return std::span(frame.values).subspan(table.first_column, table.table->columns.size());
}

class KeyRecording final : public UnaryOperator {
 public:
  KeyRecording(OperatorPointer write, TableColumns table,
               std::vector<std::uint32_t> index_positions)
      : UnaryOperator(std::move(write), Continuation::more_rounds),
        table_(std::move(table)),
        index_positions_(std::move(index_positions)) {}

 private:
  bool produce_rows(Frame& frame, RowConsumer consumer) const override {
    WrittenKeys& keys = get_written_keys(Execution::from(frame));
    std::string key;
    return input_->run(frame, [&] {
      const std::span<const Value> row = get_table_row(frame, table_);
      for (const std::uint32_t position : index_positions_) {
        const Index& index = table_.table->indexes[position];
        if (!has_index_entry(index, row)) continue;
        encode_key(index, row, key);
        keys.add_new_key(key);
      }
      return consumer();
    });
  }

  TableColumns table_;
  std::vector<std::uint32_t> index_positions_;
};

class WrittenRowFilter final : public UnaryOperator {
 public:
  WrittenRowFilter(OperatorPointer input, TableColumns table)
      : UnaryOperator(std::move(input), Continuation::more_rounds), table_(std::move(table)) {}

 private:
  bool produce_rows(Frame& frame, RowConsumer consumer) const override {
    const WrittenKeys& keys = get_written_keys(Execution::from(frame));
    std::string key;
    return input_->run(frame, [&] {
      encode_key(table_.table->get_primary_key(), get_table_row(frame, table_), key);
      return keys.has_new_key(key) || keys.has_old_key(key) || consumer();
    });
  }

  TableColumns table_;
};

}  // namespace

void WrittenKeys::add_key(KeyTable& keys, std::string_view key) {
  keys.insert_key(key);
  grant_.grow(new_keys_.get_byte_count() + old_keys_.get_byte_count());
}

OperatorPointer add_key_recording(OperatorPointer write, TableColumns table,
                                  std::vector<std::uint32_t> index_positions) {
  return std::make_unique<KeyRecording>(std::move(write), std::move(table),
                                        std::move(index_positions));
}

OperatorPointer add_written_row_filter(OperatorPointer input, TableColumns table) {
  return std::make_unique<WrittenRowFilter>(std::move(input), std::move(table));
}

}  // namespace interlock::sql
