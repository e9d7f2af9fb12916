// Catalog::mark_in_doubt().

#include <algorithm>
#include <cstddef>
#include <span>

#include "sql/catalog/catalog.h"

namespace interlock::sql {
namespace {

// The sites check a table's version, but only after a plan has converted values to its types.
bool have_same_leading_columns(const Table& first, const Table& second) {
  const std::size_t count = std::min(first.columns.size(), second.columns.size());
  return first.id == second.id && std::ranges::equal(std::span(first.columns).first(count),
                                                     std::span(second.columns).first(count),
                                                     [](const Column& left, const Column& right) {
                                                       return left.name == right.name &&
                                                              left.type == right.type;
                                                     });
}

}  // namespace

Catalog Catalog::mark_in_doubt(const CatalogChange& change) const {
  const Catalog changed = apply_change(change);
  Catalog marked = *this;
  marked.in_doubt_version_ = change.version;
  // A search path must pass through a new schema to meet its names.
  marked.schemas_.insert(changed.schemas_.begin(), changed.schemas_.end());

  // The two catalogs share each descriptor that `change` does not write.
  const auto mark_replaced = [&](NameKind kind, const auto& objects, const auto& other_objects) {
    for (const auto& [name, object] : objects) {
      const auto other = other_objects.find(name);
      if (other == other_objects.end() || other->second != object)
        marked.in_doubt_names_.emplace(kind, name);
    }
  };
  const auto mark_differences = [&](const Catalog& catalog, const Catalog& other) {
    mark_replaced(NameKind::routine, catalog.routines_, other.routines_);
    mark_replaced(NameKind::type, catalog.types_, other.types_);
    mark_replaced(NameKind::relation, catalog.views_, other.views_);
    for (const auto& [name, table] : catalog.tables_) {
      const auto other_table = other.find_table(name);
      if (!other_table || !have_same_leading_columns(*table, *other_table))
        marked.in_doubt_names_.emplace(NameKind::relation, name);
    }
    for (const auto& [id, sequence] : catalog.sequences_.get_all()) {
      if (!other.sequences_.find_by_name(sequence->name))
        marked.in_doubt_names_.emplace(NameKind::relation, sequence->name);
    }
  };
  mark_differences(*this, changed);
  mark_differences(changed, *this);
  return marked;
}

}  // namespace interlock::sql
