#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "cli/changes/site_commits.h"
#include "kv/write_batch.h"
#include "sql/execute/row_codec.h"

namespace interlock::cli {

// The feed shows only this site's copy of a replicated table.
inline constexpr SiteId replicated_table_site = 1;

// Appends the row changes of docs/changes.md, for one version of a table, to `output`. Immutable.
// The methods throw Error if a row is malformed.
class TableEncoder {
 public:
  explicit TableEncoder(sql::Table table);
  TableEncoder(const TableEncoder&) = delete;
  TableEncoder& operator=(const TableEncoder&) = delete;

  const sql::Table& get_table() const { return table_; }

  // `key_index` is the index of the table whose columns the change's `key` has. For a delete, `key`
  // is of that index; the other keys are of the index that holds the rows.
  void append_upsert(std::string& output, SiteId site, const sql::Index& key_index,
                     const kv::Write& put) const;
  void append_delete(std::string& output, SiteId site, const sql::Index& key_index,
                     const kv::Write& erasure) const {
    append_keyed_change(output, "delete", site, key_index, erasure.key);
  }
  // For a change of the row at `key` of which only that key is known.
  void append_keyed_change(std::string& output, std::string_view operation, SiteId site,
                           const sql::Index& key_index, std::string_view key) const;
  void append_addition(std::string& output, SiteId site, const sql::Index& key_index,
                       const SiteChanges::Addition& addition) const;

 private:
  // Appends the change up to the end of its `key`, and any `row_id`.
  void append_header(std::string& output, std::string_view operation, SiteId site,
                     const sql::Index& key_index, const sql::Row& row) const;
  void append_columns(std::string& output, const std::vector<std::uint32_t>& positions,
                      const sql::Row& row, bool is_key = false) const;

  const sql::Table table_;
  const sql::RowCodec codec_;
  std::string quoted_name_;
  std::vector<std::string> quoted_column_names_;
  std::vector<std::uint32_t> visible_columns_;
};

}  // namespace interlock::cli
