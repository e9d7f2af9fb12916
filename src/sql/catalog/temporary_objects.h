#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "kv/key_range.h"
#include "sql/catalog/catalog.h"

// Temporary tables, views, sequences and routines exist only in their session's copy of the
// Catalog, in the schema pg_temp. So changing them needs neither the schema lock nor another site,
// and leaves the catalog's version as it is.
//
// The home site stores the tables' descriptors, which its operations check. For each table and
// sequence it also stores a *cleanup row* under the session's key: a write batch that erases the
// object, and the row itself.
//
// No other session can see what these objects depend on. If one drops or changes that, the table or
// view gets an *invalidation row*. It then keeps its name, so that its statements cannot reach a
// permanent table instead, and can only be dropped. Their owners and grantees follow each role's
// id.
namespace interlock::sql {

struct TemporaryObjects {
  std::shared_ptr<const Catalog::TemporaryRows> rows;
  std::shared_ptr<const Catalog> base;  // A catalog without them, in which they are consistent.
};

// True if the relative catalog key `key` is that of a row of a temporary object.
bool is_temporary_row(std::string_view key);

// Returns `shared`, of any version, with `objects`.
Catalog attach_temporary_objects(const Catalog& shared, const TemporaryObjects& objects);
// Returns `path` as a SECURITY DEFINER routine searches it. Unless it names pg_temp, that comes
// last, so that the caller's table cannot take the place of the owner's.
SearchPath make_definer_path(SearchPath path);
// Throws Error (55000) if the relation `stored_name` has an invalidation row.
void check_temporary_relation(const Catalog& catalog, std::string_view stored_name);

// Removes the writes of temporary objects from `change`, and returns them.
CatalogChange extract_temporary_writes(CatalogChange& change);
// Returns the write batch for the home site of the session `session_key`. It is never empty.
std::string encode_temporary_writes(const CatalogChange& change, std::string_view session_key);

// Returns the cleanup rows whose session's key starts with `session_key_prefix`.
kv::KeyRange get_cleanup_range(std::string_view session_key_prefix);

}  // namespace interlock::sql
