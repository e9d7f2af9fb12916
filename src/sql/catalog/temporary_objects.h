#pragma once

#include <cstdint>
#include <string>

#include "kv/key_range.h"
#include "sql/catalog/catalog.h"

// Temporary tables, views and sequences exist only in the Catalog of their session, in the schema
// pg_temp. Their catalog keys are outside get_catalog_range(), so no other session reads them, and
// changing them needs neither the catalog's lock nor another site.
//
// The home site stores the descriptors that its operations check. With each it stores a *cleanup
// row*, under the session's process id: a write batch that erases the object and the row itself.
namespace interlock::sql {

kv::KeyRange get_cleanup_range();
kv::KeyRange get_cleanup_range(std::uint32_t process_id);
std::uint32_t get_cleanup_process_id(std::string_view key);

// Removes the writes to temporary objects from `change`. Returns what the home site stores of them.
CatalogChange extract_temporary_writes(CatalogChange& change, std::uint32_t process_id);

// Returns `shared`, a later catalog than `previous`, with the temporary objects of `previous`.
// Other sessions cannot see what these depend on, so each change of theirs acts as with CASCADE: it
// removes the views, triggers and defaults that lack an object.
Catalog attach_temporary_objects(const Catalog& shared, const Catalog& previous);

}  // namespace interlock::sql
