#include "sql/execute/row_codec.h"

#include "base/big_endian.h"
#include "base/check.h"
#include "kv/key_range.h"
#include "sql/catalog/keys.h"
#include "sql/execute/column_update.h"
#include "sql/expression/evaluator.h"
#include "sql/types/key_encoding.h"
#include "sql/types/row_encoding.h"

namespace interlock::sql {
namespace {

// Equal values of the other types can differ, as 1.0 and 1.00 do.
bool is_restored_from_key(TypeId type) {
  return type != TypeId::numeric && type != TypeId::real && type != TypeId::double_precision &&
         type != TypeId::interval && type != TypeId::jsonb && type != TypeId::citext &&
         !Type(type).is_array() && !Type(type).is_range();
}

// Returns the encoding from `column` on, which is empty if the row ends before it.
std::string_view seek_column(std::string_view row, std::uint32_t column) {
  for (row = skip_stamps(row); column > 0 && !row.empty(); --column) skip_value(row);
  return row;
}

// The expressions of an index use no environment.
Value evaluate_for_index(const StoredExpression& expression, std::span<const Value> row) {
  Environment environment;
  return evaluate_expression(expression.value, {row, {}, environment});
}

const Value& get_index_value(const Index& index, std::uint32_t column, std::span<const Value> row,
                             Value& storage) {
  if (column < first_expression_column) return row[column];
  return storage = evaluate_for_index(index.expressions[column - first_expression_column], row);
}

}  // namespace

bool has_index_entry(const Index& index, std::span<const Value> row) {
  if (!index.predicate) return true;
  Environment environment;
  return evaluate_condition(index.predicate->value, {row, {}, environment});
}

Row compute_index_values(const Index& index, std::span<const Value> row) {
  Row values;
  Value storage;
  for (const std::uint32_t column : index.columns)
    values.push_back(get_index_value(index, column, row, storage));
  return values;
}

bool encode_key(const Index& index, std::span<const Value> row, std::string& key) {
  key.clear();
  append_big_endian(key, static_cast<std::uint64_t>(index.key_space), kv::key_space_size);
  bool has_null = false;
  Value storage;
  for (std::size_t position = 0; position < index.columns.size(); ++position) {
    const Value& value = get_index_value(index, index.columns[position], row, storage);
    append_ordered_key_value(key, value, index.order.is_descending(position),
                             index.order.is_nulls_first(position));
    has_null = has_null || value.is_null();
  }
  return !has_null;
}

std::string make_index_entry_key(const Index& index, std::span<const Value> row,
                                 std::string_view primary_key) {
  std::string key;
  if (!encode_key(index, row, key) || !index.is_unique) key += get_index_entry_value(primary_key);
  return key;
}

std::string_view get_index_entry_value(std::string_view primary_key) {
  return primary_key.substr(kv::key_space_size);
}

std::string get_primary_key_of_entry(const Table& table, std::string_view entry_value) {
  return make_key_prefix(table.get_primary_key().key_space).append(entry_value);
}

RowCodec::RowCodec(const Table& table, const std::vector<bool>& is_needed)
    : table_(table), is_in_key_(table.columns.size()), sources_(table.columns.size()) {
  const std::vector<std::uint32_t>& key_columns = table.get_primary_key().columns;
  for (std::size_t position = 0; position < key_columns.size(); ++position) {
    const std::uint32_t column = key_columns[position];
    is_in_key_[column] = is_restored_from_key(table.columns[column].type.id);
    if (is_in_key_[column] && is_needed[column]) key_value_count_ = position + 1;
  }
  for (std::size_t column = 0; column < sources_.size(); ++column) {
    if (!table.columns[column].missing_value.is_null()) missing_value_count_ = column + 1;
    if (!is_needed[column]) continue;
    sources_[column] = is_in_key_[column] ? Source::key : Source::row;
    if (is_in_key_[column] && table.columns[column].type == Type(TypeId::character)) {
      sources_[column] = Source::row_or_key;
    }
    if (sources_[column] != Source::key) row_value_count_ = column + 1;
  }
}

void RowCodec::encode_row(std::span<const Value> row, std::string& encoded) const {
  const Value null;
  encoded.clear();
  for (std::size_t column = 0; column < row.size(); ++column) {
    // A key lacks the trailing spaces of a char without a length.
    append_value(encoded,
                 is_in_key_[column] && row[column].get_padding() == 0 ? null : row[column]);
  }
}

void RowCodec::decode_row(std::string_view key, std::string_view encoded,
                          std::span<Value> row) const {
  key.remove_prefix(kv::key_space_size);
  for (std::size_t position = 0; position < key_value_count_; ++position) {
    const std::uint32_t column = table_.get_primary_key().columns[position];
    Value value = consume_key_value(key);
    if (sources_[column] == Source::key || sources_[column] == Source::row_or_key)
      row[column] = std::move(value);
  }
  encoded = skip_stamps(encoded);
  for (std::size_t column = 0; column < row_value_count_; ++column) {
    if (sources_[column] == Source::row_or_key) {
      if (Value padded = consume_value(encoded); !padded.is_null()) row[column] = std::move(padded);
    } else if (sources_[column] != Source::row) {
      if (!encoded.empty()) skip_value(encoded);
    } else if (encoded.empty()) {
      row[column] = table_.columns[column].missing_value;
    } else {
      consume_value(encoded, row[column]);
    }
  }
}

void RowCodec::append_missing_values(std::string_view encoded, std::string& update) const {
  encoded = skip_stamps(encoded);
  for (std::uint32_t column = 0; column < missing_value_count_; ++column) {
    if (!encoded.empty()) {
      skip_value(encoded);
      continue;
    }
    std::string value;
    append_value(value, table_.columns[column].missing_value);
    kv::append_column_change(update, {kv::ColumnChange::Kind::fill, column, value});
  }
}

void RowCodec::append_assignment(std::uint32_t column, const Value& value,
                                 std::string& update) const {
  CHECK(!is_in_key_[column]);
  std::string encoded;
  append_value(encoded, value);
  kv::append_column_change(update, {kv::ColumnChange::Kind::assign, column, encoded});
}

std::optional<std::int64_t> get_row_counter(std::string_view row, std::uint32_t column) {
  row = seek_column(row, column);
  if (row.empty()) return std::nullopt;
  const Value value = consume_value(row);
  if (value.get_kind() == ValueKind::integer) return value.get_integer();
  if (value.get_kind() == ValueKind::numeric) return value.get_numeric().get_coefficient();
  return std::nullopt;
}

}  // namespace interlock::sql
