#pragma once

#include <span>
#include <string>
#include <string_view>

#include "sql/execute/program_run.h"

namespace interlock::sql {

// Writes the rows of a run's table, and keeps its constraints and indexes. Methods throw Error.
class TableWriter {
 public:
  explicit TableWriter(ProgramRun& run) : run_(run) {}

  // Checks NOT NULL and CHECK.
  void check_row(std::span<const Value> row);

  // The caller has checked `row`, and that `key` is absent.
  void insert_row(std::string_view key, std::span<const Value> row);
  // Applies the program's assignments to `row`, which is stored at `key`, and adds the new row to
  // the result. Returns its key, which is valid until the next call. The table's columns are the
  // first of `row`; the assignments may use the others.
  const std::string& update_row(std::string_view key, std::span<const Value> row);
  void erase_row(std::string_view key, std::span<const Value> row);

  // Does nothing if the entry exists. Returns false if a unique index has it for another row.
  [[nodiscard]] bool add_index_entry(const Index& index, std::string_view key,
                                     std::span<const Value> row);

  // `is_backfill` selects the message of CREATE UNIQUE INDEX.
  [[noreturn]] void throw_unique_violation(const Index& index, std::span<const Value> row,
                                           bool is_backfill = false) const;

 private:
  std::span<const Index> get_secondary_indexes() const;
  void put_row(std::string_view key, std::span<const Value> row);
  void remove_index_entry(const Index& index, std::string_view key, std::span<const Value> row);
  std::string describe_row(std::span<const Value> row) const;

  ProgramRun& run_;
  Row new_row_;
  std::string new_key_;
  std::string buffer_;
};

}  // namespace interlock::sql
