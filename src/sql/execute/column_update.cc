#include "sql/execute/column_update.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <cstdint>

namespace interlock::sql {
namespace {

struct ColumnStamp {
  std::uint32_t column;
  kv::CommitStamp stamp;
};
using ColumnStamps = absl::InlinedVector<ColumnStamp, 4>;

// Removes the stamps from `row`.
ColumnStamps take_stamps(std::string& row) {
  ColumnStamps stamps;
  if (!row.starts_with(stamps_tag)) return stamps;
  std::string_view values = std::string_view(row).substr(1);
  for (std::string_view input = consume_bytes(values); !input.empty();) {
    stamps.push_back({static_cast<std::uint32_t>(consume_varint(input)),
                      {consume_varint(input), TransactionId{consume_varint(input)}}});
  }
  row.erase(0, row.size() - values.size());
  return stamps;
}

void prepend_stamps(std::string& row, const ColumnStamps& stamps, kv::ColumnMask stamped_columns) {
  std::string content;
  for (const auto& [column, stamp] : stamps) {
    if (!stamped_columns.contains(kv::ColumnMask::from_column(column))) continue;
    append_varint(content, column);
    append_varint(content, stamp.timestamp);
    append_varint(content, to_integer(stamp.id));
  }
  if (content.empty()) return;
  std::string header(1, stamps_tag);
  append_varint(header, content.size());
  row.insert(0, content).insert(0, header);
}

// Returns false if `column` has a higher stamp than `stamp`.
bool raise_stamp(ColumnStamps& stamps, std::uint32_t column, const kv::CommitStamp& stamp) {
  auto* const found = std::ranges::find(stamps, column, &ColumnStamp::column);
  if (found != stamps.end()) {
    if (found->stamp > stamp) return false;
    stamps.erase(found);
  }
  if (stamp != kv::CommitStamp::uncommitted) {
    stamps.insert(std::ranges::lower_bound(stamps, column, {}, &ColumnStamp::column),
                  {column, stamp});
  }
  return true;
}

// Edits the values of a row without stamps. Ascending columns take one pass.
class RowEditor {
 public:
  explicit RowEditor(std::string& row) : row_(row) {}

  // Returns the encoded value of `column`, which is empty if the row ends before it.
  std::string_view find_value(std::uint32_t column) {
    if (column < column_) column_ = offset_ = 0;
    std::string_view rest = std::string_view(row_).substr(offset_);
    for (; column_ < column && !rest.empty(); ++column_) skip_value(rest);
    offset_ = row_.size() - rest.size();
    if (!rest.empty()) skip_value(rest);
    return std::string_view(row_).substr(offset_, row_.size() - rest.size() - offset_);
  }

  // The columns that a short row lacks before `column` become NULL.
  void set_value(std::uint32_t column, std::string_view value) {
    const std::size_t old_size = find_value(column).size();
    for (; column_ < column; ++column_) {
      append_value(row_, Value());
      offset_ = row_.size();
    }
    row_.replace(offset_, old_size, value);
  }

  // Skips a value that is not a number. A reader that holds no lock on `column` can meet one.
  void add_delta(std::uint32_t column, std::int64_t delta) {
    std::string_view encoded = find_value(column);
    const Value value = encoded.empty() ? Value() : consume_value(encoded);
    std::string sum;
    if (value.get_kind() == ValueKind::numeric) {
      const Numeric& number = value.get_numeric();
      append_value(sum, Value(number + Numeric(delta, number.get_scale())));
    } else if (value.get_kind() == ValueKind::integer) {
      __builtin_add_overflow(value.get_integer(), delta, &delta);  // See kv::merge_updates().
      append_value(sum, Value(delta));
    } else {
      return;
    }
    set_value(column, sum);
  }

 private:
  std::string& row_;
  std::size_t column_ = 0;
  std::size_t offset_ = 0;  // Of the value of `column_`.
};

}  // namespace

void apply_column_update(std::string& row, std::string_view update, const kv::CommitStamp& stamp,
                         kv::ColumnMask stamped_columns) {
  ColumnStamps stamps = take_stamps(row);
  RowEditor editor(row);
  kv::visit_column_changes(update, [&](const kv::ColumnChange& change) {
    using enum kv::ColumnChange::Kind;
    if (change.kind == add) return editor.add_delta(change.column, change.delta);
    if (change.kind == fill ? editor.find_value(change.column).empty()
                            : raise_stamp(stamps, change.column, stamp)) {
      editor.set_value(change.column, change.value);
    }
  });
  prepend_stamps(row, stamps, stamped_columns);
}

}  // namespace interlock::sql
