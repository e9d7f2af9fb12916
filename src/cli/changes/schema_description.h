#pragma once

#include <absl/functional/function_ref.h>

#include <nlohmann/json.hpp>

#include "kv/write_batch.h"
#include "sql/catalog/descriptors.h"
#include "sql/system/catalog_snapshot.h"

// The JSON of docs/changes.md for the objects of the catalog.
namespace interlock::cli {

// Returns the index that identifies a row in the feed: the declared primary key, or else the hidden
// one. A key that ALTER TABLE added does not hold the rows.
const sql::Index& get_feed_key(const sql::Table& table);

// Returns the id in the feed for a table id of the catalog.
using FeedIdFinder = absl::FunctionRef<std::uint64_t(std::uint64_t)>;

// Returns a `define` change. `previous` is the table before it, or null for a new table.
nlohmann::ordered_json describe_table(const sql::Table& table, const sql::Table* previous,
                                      FeedIdFinder find_feed_id);
// Returns a `drop` or `truncate` change.
nlohmann::ordered_json describe_table_operation(const char* operation, const sql::Table& table);
// Returns an element of `definitions`, or null unless `write` is to a view, routine or sequence.
nlohmann::ordered_json describe_definition(
    const kv::Write& write, absl::FunctionRef<const sql::CatalogSnapshot&()> get_snapshot,
    bool may_have_later_objects);

}  // namespace interlock::cli
