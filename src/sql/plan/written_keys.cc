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

class KeyLogging final : public UnaryOperator {
 public:
  KeyLogging(OperatorPointer write, TableColumns table)
      : UnaryOperator(std::move(write), Continuation::more_rounds), table_(std::move(table)) {}

 private:
  bool produce_rows(Frame& frame, RowConsumer consumer) const override {
    std::string key;
    return input_->run(frame, [&] {
      encode_key(table_.table->get_primary_key(), get_table_row(frame, table_), key);
      KeyLog::get_instance(frame).add_key(key);
      return consumer();
    });
  }

  TableColumns table_;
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

KeyLog& KeyLog::get_instance(Frame& frame) {
  static constexpr char owner = 0;
  return frame.get_state<KeyLog>(&owner, frame);
}

void KeyLog::add_key(std::string_view key) {
  const std::uint32_t number = keys_.insert_key(key).number;
  last_sizes_.resize(keys_.size());
  entries_.emplace_back(number, last_sizes_[number]);
  last_sizes_[number] = entries_.size();
  grant_.grow(keys_.get_byte_count() + 2 * sizeof(entries_[0]) * entries_.size());
}

bool KeyLog::has_key_since(std::string_view key, std::size_t size) const {
  const auto number = keys_.find_key(key);
  return number && last_sizes_[*number] > size;
}

void KeyLog::truncate(std::size_t size) {
  for (; entries_.size() > size; entries_.pop_back())
    last_sizes_[entries_.back().first] = entries_.back().second;
}

OperatorPointer add_key_logging(OperatorPointer write, TableColumns table) {
  return std::make_unique<KeyLogging>(std::move(write), std::move(table));
}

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
