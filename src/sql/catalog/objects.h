#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/cluster_version.h"
#include "sql/catalog/access.h"
#include "sql/catalog/catalog.h"

namespace interlock::sql {

// The objects of a catalog as clients see them, each with an OID and perhaps a comment. Those are
// in a separate row, the object's record, so they change no descriptor and invalidate no plan. Its
// key is the object's *identity*. The record with the empty identity has the next unused OID.

// The values are part of the disk format.
enum class ObjectClass : char {
  schema = 'n',
  table = 't',
  view = 'v',
  sequence = 's',
  index = 'i',
  key_constraint = 'u',
  check_constraint = 'c',
  foreign_key = 'r',
  column_default = 'd',
  trigger = 'g',
  routine = 'f',
  type = 'y',
  domain_constraint = 'k',
  extension = 'x',
};

// It points into its catalog.
struct CatalogObject {
  std::string get_identity() const;
  // Returns what has its owner: itself, or the table of which it is a part. A type has none.
  std::optional<OwnedObject> find_owned_object() const;
  std::string_view get_column_comment(std::size_t column) const;

  ObjectClass kind{};
  QualifiedName name;
  // The object, or the one that it is part of.
  const Table* table = nullptr;
  const View* view = nullptr;
  const Sequence* sequence = nullptr;
  const Routine* routine = nullptr;
  const UserType* type = nullptr;
  std::uint32_t position = 0;  // Of a part, in its list.

  std::uint32_t oid = 0;
  const ObjectRecord* record = nullptr;  // Null if cluster version 2 created the object.
};

// `object` needs only the members of its identity.
std::uint32_t get_object_oid(const Catalog& catalog, const CatalogObject& object);

// Returns every object, each before its parts.
std::vector<CatalogObject> list_objects(const Catalog& catalog);

// Adds to `change` the records of the objects that it creates, and erases those of the objects that
// it drops. With `is_renaming`, a new object takes the record of a dropped one of its kind.
void update_object_records(const Catalog& catalog, CatalogChange& change, bool is_renaming);

std::uint32_t reserve_database_oid(const Catalog& catalog, CatalogChange& change);
// Adds the record of a new type to `change`, and returns its OID, which an enum's definition
// contains.
std::uint32_t reserve_type_oid(const Catalog& catalog, std::string_view name,
                               CatalogChange& change);

// Adds to `change` the rows of make_table_name_key() that it affects.
void update_relation_names(const Catalog& catalog, ClusterVersion version, CatalogChange& change);

}  // namespace interlock::sql
