#include "cli/changes/table_encoder.h"

#include <absl/container/btree_map.h>
#include <fmt/format.h>

#include <utility>

#include "kv/key_space_set.h"
#include "sql/types/cast.h"
#include "sql/types/json.h"
#include "sql/types/key_encoding.h"
#include "sql/types/text_format.h"

namespace interlock::cli {
namespace {

// Returns this thread's buffer, with `size` NULL values.
sql::Row& reset_row_buffer(std::size_t size) {
  thread_local sql::Row row;
  row.assign(size, sql::Value());
  return row;
}

void append_value(std::string& output, const sql::Value& value, sql::Type type) {
  if (value.is_null()) {
    output += "null";
    return;
  }
  thread_local std::string text;
  static const sql::TimeZone utc;
  text.clear();
  sql::append_text(text, value, type, utc);
  sql::append_json_string(output, text);
}

// Returns what a key keeps of `value`, such as 1.5 for 1.50, at the scale or length of `type`. A
// delete has nothing else, and all changes of one row must have the same `key`.
sql::Value normalize_key_value(const sql::Value& value, sql::Type type) {
  if (value.get_kind() == sql::ValueKind::integer) return value;
  std::string key;
  sql::append_key_value(key, value);
  std::string_view input = key;
  return sql::apply_modifier(sql::consume_key_value(input), type, sql::CastContext::assignment);
}

}  // namespace

TableEncoder::TableEncoder(sql::Table table)
    : table_(std::move(table)), codec_(table_, std::vector(table_.columns.size(), true)) {
  sql::append_json_string(quoted_name_, table_.name);
  for (const sql::Column& column : table_.columns) {
    if (!column.is_hidden) visible_columns_.push_back(quoted_column_names_.size());
    sql::append_json_string(quoted_column_names_.emplace_back(), column.name);
  }
}

void TableEncoder::append_columns(std::string& output, const std::vector<std::uint32_t>& positions,
                                  const sql::Row& row, bool is_key) const {
  output += '{';
  for (const std::uint32_t position : positions) {
    if (position != positions.front()) output += ',';
    output += quoted_column_names_[position];
    output += ':';
    const sql::Type type = table_.columns[position].type;
    is_key ? append_value(output, normalize_key_value(row[position], type), type)
           : append_value(output, row[position], type);
  }
  output += '}';
}

void TableEncoder::append_header(std::string& output, std::string_view operation, SiteId site,
                                 const sql::Index& key_index, const sql::Row& row) const {
  output.append(R"({"operation":")").append(operation).append(R"(","table":)").append(quoted_name_);
  output.append(R"(,"site":)").append(fmt::format_int(site.get_value()).c_str());
  output += R"(,"key":)";
  append_columns(output, key_index.columns, row, true);
  const std::uint32_t position = table_.get_primary_key().columns.back();
  if (table_.has_hidden_key() && !row[position].is_null()) {
    output += R"(,"row_id":)";
    append_value(output, row[position], table_.columns[position].type);
  }
}

void TableEncoder::append_upsert(std::string& output, SiteId site, const sql::Index& key_index,
                                 const kv::Write& put) const {
  sql::Row& row = reset_row_buffer(table_.columns.size());
  codec_.decode_row(put.key, put.value, row);
  append_header(output, "upsert", site, key_index, row);
  output += R"(,"row":)";
  append_columns(output, visible_columns_, row);
  output += '}';
}

void TableEncoder::append_keyed_change(std::string& output, std::string_view operation, SiteId site,
                                       const sql::Index& key_index, std::string_view key) const {
  sql::Row& row = reset_row_buffer(table_.columns.size());
  key.remove_prefix(kv::key_space_size);
  for (std::size_t index = 0; index < key_index.columns.size(); ++index) {
    row[key_index.columns[index]] =
        sql::consume_ordered_key_value(key, key_index.order.is_descending(index));
  }
  append_header(output, operation, site, key_index, row);
  output += '}';
}

void TableEncoder::append_addition(std::string& output, SiteId site, const sql::Index& key_index,
                                   const SiteChanges::Addition& addition) const {
  sql::Row& row = reset_row_buffer(table_.columns.size());
  codec_.decode_row(addition.key, addition.row, row);
  append_header(output, "add", site, key_index, row);
  absl::btree_map<std::uint32_t, std::int64_t> deltas;
  kv::visit_column_changes(addition.update, [&](const kv::ColumnChange& change) {
    deltas[change.column] += change.delta;
  });
  std::vector<std::uint32_t> positions;
  for (const auto& [position, delta] : deltas) {
    positions.push_back(position);
    sql::Value& value = row.at(position);  // The delta of a numeric is to its coefficient.
    value = value.get_kind() == sql::ValueKind::numeric
                ? sql::Value(sql::Numeric(delta, value.get_numeric().get_scale()))
                : sql::Value(delta);
  }
  output += R"(,"deltas":)";
  append_columns(output, positions, row);
  output += '}';
}

}  // namespace interlock::cli
