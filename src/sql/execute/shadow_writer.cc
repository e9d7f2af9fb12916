#include "sql/execute/shadow_writer.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "sql/expression/row_id.h"
#include "sql/types/utf8.h"

namespace interlock::sql {
namespace {

constexpr std::size_t max_row_detail_bytes = 1000;

std::string describe_columns(const Table& table, std::span<const Value> row,
                             std::span<const std::uint32_t> columns, const TimeZone& time_zone) {
  Row values;
  for (const std::uint32_t column : columns) values.push_back(row[column]);
  std::string text = describe_key_values(table, columns, values, time_zone);
  text.erase(0, text.find('('));
  const std::size_t size = get_prefix_size(text, max_row_detail_bytes);
  return size < text.size() ? text.substr(0, size) + "..." : text;
}

}  // namespace

ShadowWriter::ShadowWriter(ProgramRun& source, const ShadowTable& shadow)
    : source_(source),
      shadow_(shadow),
      codec_(shadow.table, std::vector(shadow.table.columns.size(), true)),
      run_{shadow.table, definition_, codec_, nullptr, source.arguments, source.view, source.site},
      writer_(run_),
      copy_(shadow.table.columns.size()) {}

void ShadowWriter::put_row(std::string_view key, std::span<const Value> row) {
  try {
    erase_row(key);
    convert_row(row);
    if (source_.site != 0) insert_copy(key);
  } catch (Error& error) {
    if (error.hint.empty() && error.code.starts_with('2'))
      error.hint = "The row must also satisfy a schema change that is in progress.";
    throw;
  }
}

void ShadowWriter::erase_row(std::string_view key) {
  if (!read_copy(key, kv::Access::exclusive)) return;
  codec_.decode_row(copy_key_, encoded_copy_, copy_);
  writer_.erase_row(copy_key_, copy_);
  if (shadow_.key_map != KeySpace{}) run_.view.erase_row(make_map_key(key));
}

void ShadowWriter::update_columns(std::string_view key, std::string_view update,
                                  kv::Access access) {
  if (read_copy(key, access)) run_.view.update_row(copy_key_, encoded_copy_, update);
}

void ShadowWriter::reserve_row(std::string_view key, const kv::Reservation& reservation,
                               kv::Access access) {
  if (!read_copy(key, access) || run_.view.reserve_row(copy_key_, reservation)) return;
  // The row can be absent only in a run that lacks a lock, and is discarded.
  std::string encoded_row;
  if (!run_.view.read_row(key, kv::Access::exclusive, encoded_row)) return;
  Row row(source_.table.columns.size());
  source_.codec.decode_row(key, encoded_row, row);
  put_row(key, row);
}

void ShadowWriter::copy_rows(const kv::KeyRange& range, std::span<const KeyValue> rows) {
  if (rows.empty()) return;
  // One range lock covers the copies, or the entries of the map.
  const KeySpace key_space =
      shadow_.key_map != KeySpace{} ? shadow_.key_map : shadow_.table.get_primary_key().key_space;
  const std::string prefix = make_key_prefix(key_space);
  std::vector<std::string> copied_keys;
  run_.view.scan_rows({prefix + range.begin.substr(prefix.size()),
                       prefix + rows.back().key.substr(prefix.size()) + '\0'},
                      kv::Access::exclusive, kv::ScanOrder::ascending,
                      [&](std::string_view key, std::string_view) {
                        copied_keys.emplace_back(get_index_entry_value(key));
                        return true;
                      });
  const bool advances_clock = std::ranges::any_of(shadow_.values, reads_clock);
  Row row(source_.table.columns.size());
  for (const auto& [key, encoded_row] : rows) {
    if (std::ranges::binary_search(copied_keys, get_index_entry_value(key))) continue;
    source_.codec.decode_row(key, encoded_row, row);
    try {
      convert_row(row);
      insert_copy(key);
      // As with ProgramDefinition::advances_clock, each row has its own clock_timestamp().
      if (advances_clock) ++run_.arguments.environment.elapsed_microseconds;
    } catch (Error& error) {
      add_row_detail(error, source_.table, row, shadow_.input_columns,
                     shadow_.environment.time_zone);
      throw;
    }
  }
}

std::string ShadowWriter::make_map_key(std::string_view key) const {
  return make_key_prefix(shadow_.key_map).append(get_index_entry_value(key));
}

bool ShadowWriter::read_copy(std::string_view key, kv::Access access) {
  // A run that only predicts a result has no copies, and no result depends on them.
  if (source_.site == 0) return false;
  std::string_view suffix = get_index_entry_value(key);
  if (shadow_.key_map != KeySpace{}) {
    const kv::Access map_access = access == kv::Access::exclusive ? access : kv::Access::shared;
    if (!run_.view.read_row(make_map_key(key), map_access, encoded_copy_)) return false;
    suffix = encoded_copy_;
  }
  copy_key_ = get_primary_key_of_entry(shadow_.table, suffix);
  return run_.view.read_row(copy_key_, access, encoded_copy_);
}

void ShadowWriter::convert_row(std::span<const Value> row) {
  const EvaluationContext context = run_.make_context(row);
  // A new hidden key is unique by the time of the run that generates it.
  const bool has_new_hidden_key = is_row_id_generator(shadow_.values.back());
  if (has_new_hidden_key) copy_.back() = evaluate_expression(shadow_.values.back(), context);

  const FixedEnvironment own_environment = FixedEnvironment::copy_from(context.environment);
  shadow_.environment.apply_to(context.environment);
  const absl::Cleanup restore = [&] { own_environment.apply_to(context.environment); };
  for (std::size_t position = 0; position < copy_.size() - (has_new_hidden_key ? 1 : 0);
       ++position) {
    const Expression& value = shadow_.values[position];
    copy_[position] = value.kind == ExpressionKind::column ? row[value.index]
                                                           : evaluate_expression(value, context);
  }
  writer_.compute_generated_columns(copy_);
  writer_.check_row(copy_);
}

void ShadowWriter::insert_copy(std::string_view key) {
  const Index& row_key = shadow_.table.get_primary_key();
  encode_key(row_key, copy_, copy_key_);
  if (shadow_.key_map != KeySpace{}) {
    if (run_.view.read_row(copy_key_, kv::Access::exclusive, encoded_copy_))
      writer_.throw_unique_violation(row_key, copy_);
    run_.view.put_row(make_map_key(key), get_index_entry_value(copy_key_));
  }
  writer_.insert_row(copy_key_, copy_);
}

void add_row_detail(Error& error, const Table& table, std::span<const Value> row,
                    std::span<const std::uint32_t> columns, const TimeZone& time_zone) {
  std::string detail = "A row";
  if (const auto key = std::ranges::find_if(table.indexes, &Index::is_primary);
      key != table.indexes.end()) {
    detail = "The row with the key " + describe_columns(table, row, key->columns, time_zone);
  }
  if (!columns.empty()) detail += " has " + describe_columns(table, row, columns, time_zone);
  error.detail = fmt::format("{}{}{}.", error.detail, error.detail.empty() ? "" : " ", detail);
  if (error.table_name.empty()) error.table_name = table.name;
}

}  // namespace interlock::sql
