#pragma once

#include <span>
#include <string>
#include <string_view>

#include "sql/catalog/pending_change.h"
#include "sql/execute/table_writer.h"

namespace interlock::sql {

// Keeps the copies of a run's rows in a shadow table at the same site. Every `key` is one of the
// old table, and the run has locked its row. Methods throw Error.
class ShadowWriter {
 public:
  ShadowWriter(ProgramRun& source, const ShadowTable& shadow);

  void put_row(std::string_view key, std::span<const Value> row);
  void erase_row(std::string_view key);
  // These repeat a write that changes none of ShadowTable::input_columns.
  void update_columns(std::string_view key, std::string_view update, kv::Access access);
  void reserve_row(std::string_view key, const kv::Reservation& reservation, kv::Access access);

  // Copies those of `rows`, which are all rows of `range`, that have no copy.
  void copy_rows(const kv::KeyRange& range, std::span<const KeyValue> rows);

 private:
  std::string make_map_key(std::string_view key) const;
  // Sets `copy_key_` and `encoded_copy_`. Returns false if the row has no copy.
  bool read_copy(std::string_view key, kv::Access access);
  // Sets `copy_`, and checks its constraints.
  void convert_row(std::span<const Value> row);
  void insert_copy(std::string_view key);

  ProgramRun& source_;
  const ShadowTable& shadow_;
  const ProgramDefinition definition_{.kind = ProgramKind::backfill};
  const RowCodec codec_;
  ProgramRun run_;  // On the shadow table.
  TableWriter writer_;
  Row copy_;
  std::string copy_key_;
  std::string encoded_copy_;
};

// Adds to the detail of `error` the key of `row`, and its values of `columns`.
void add_row_detail(Error& error, const Table& table, std::span<const Value> row,
                    std::span<const std::uint32_t> columns, const TimeZone& time_zone);

}  // namespace interlock::sql
