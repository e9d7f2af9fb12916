#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <memory>
#include <nlohmann/json.hpp>
#include <string_view>

#include "cli/changes/transaction_merger.h"
#include "kv/write_batch.h"
#include "sql/execute/row_codec.h"

namespace interlock::cli {

// Turns stored writes into the JSON of docs/changes.md. Not thread-safe.
class ChangeDecoder {
 public:
  // Learns the table descriptors among the catalog rows of the write batch `writes`.
  void add_tables(std::string_view writes);
  // Returns an array, which is empty if no table changed. Call it in timestamp order.
  nlohmann::ordered_json decode_changes(const CommittedTransaction& transaction);

 private:
  struct DecodedTable {
    explicit DecodedTable(sql::Table descriptor)
        : table(std::move(descriptor)), codec(table, std::vector(table.columns.size(), true)) {}

    const sql::Table table;
    const sql::RowCodec codec;
  };

  void add_schema_changes(std::string_view writes, nlohmann::ordered_json& changes) const;
  void add_row_changes(const SiteChanges& site, nlohmann::ordered_json& changes) const;

  absl::flat_hash_map<std::uint64_t, std::shared_ptr<const DecodedTable>> tables_by_key_space_;
  absl::flat_hash_map<std::uint64_t, std::string> table_names_;  // By id.
};

}  // namespace interlock::cli
