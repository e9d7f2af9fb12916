#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <functional>
#include <memory>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "cli/changes/key_space_map.h"
#include "cli/changes/table_encoder.h"
#include "cli/changes/transaction_merger.h"

namespace interlock::cli {

// Turns transactions into the lines of docs/changes.md, and follows their schema changes. Not
// thread-safe.
class ChangeEncoder {
 public:
  // By the id in the feed, which an online rewrite changes.
  using TablesById = absl::btree_map<std::uint64_t, std::shared_ptr<const TableEncoder>>;

  // `write_output` gets the text in parts of bounded size, however large a transaction is.
  // Without `database`, it shows the tables of all, under the names of sql::format_cluster_name().
  ChangeEncoder(std::function<void(std::string_view)> write_output,
                std::optional<sql::DatabaseId> database)
      : write_output_(std::move(write_output)), database_(database) {}

  // The catalog rows of the write batch `writes` take effect. Returns an object that describes them
  // in the arrays `changes` and `definitions`, or null if the batch has none.
  nlohmann::ordered_json apply_catalog_writes(std::string_view writes);
  // The tables were rolled back from catalog version `version`. So start_line() throws Error for a
  // change of a table up to it that has no history row: what the table was before is unknown.
  void require_history_through(std::uint64_t version) { rolled_back_version_ = version; }
  // Flushes the output and throws Error unless the catalog has the database. start_line() calls it.
  void check_database();
  const TablesById& get_tables() const { return tables_; }
  std::uint64_t get_catalog_version() const { return catalog_version_; }

  // Starts a line. Returns false, and starts none, if `transaction` changed nothing that the feed
  // shows. Call it in the order of the stamps.
  bool start_line(const CommittedTransaction& transaction);
  // Follows the catalog as start_line() does, with the same errors, and prints nothing.
  void skip_transaction(const CommittedTransaction& transaction);
  // Ends the line with `cursor`, or adds a line with only that.
  // The changes of replicated tables are taken from the log of `site`.
  void set_copy_site(SiteId site) { copy_site_ = site; }
  void finish_line(std::string_view cursor);
  void flush_output();

 private:
  // What the keys of one index mean.
  struct KeySpaceUse {
    const TableEncoder* encoder;
    const sql::Index* key_index;
    bool has_upserts;  // It holds the rows.
    bool has_deletes;  // It is `key_index`.
  };

  nlohmann::ordered_json describe_definitions(std::string_view writes) const;
  // `write` has not taken effect yet.
  sql::DatabaseId find_row_database(const kv::Write& write) const;
  void apply_table_write(const kv::Write& write);
  void check_history(std::string_view writes);
  // A table whose key differs in `previous_tables` gets its hidden key.
  void map_key_spaces(const TablesById& previous_tables);
  // Appends what precedes an element of `changes`.
  void start_change(const kv::CommitStamp& stamp);
  void append_row_changes(const kv::CommitStamp& stamp, const SiteChanges& site,
                          kv::WriteKind kind);

  const std::function<void(std::string_view)> write_output_;
  const std::optional<sql::DatabaseId> database_;
  SiteId copy_site_ = 1;
  std::string output_;
  bool has_open_line_ = false;
  std::uint64_t catalog_version_ = 0;
  std::optional<std::uint64_t> rolled_back_version_;
  absl::btree_map<std::string, std::string> catalog_rows_;
  TablesById tables_;
  // The keys of `tables_` for each table id of the catalog: its own, and that of any shadow table.
  absl::btree_map<std::uint64_t, std::vector<std::uint64_t>> feed_ids_;
  KeySpaceMap<KeySpaceUse> key_spaces_;
};

}  // namespace interlock::cli
