#include "sql/catalog/narrowing_change.h"

#include <algorithm>
#include <ranges>

#include "sql/catalog/access.h"

namespace interlock::sql {
namespace {

bool has_same_meaning(const NameBindings& old_names, const Catalog& before,
                      const NameBindings& new_names, const Catalog& after) {
  const auto is_same_relation = [&](const auto& old_entry, const auto& new_entry) {
    const auto old_table = before.find_table(old_entry.second.current_name);
    const auto new_table = after.find_table(new_entry.second.current_name);
    return old_entry.second.columns == new_entry.second.columns &&
           (old_table && new_table
                ? old_table->id == new_table->id
                : old_entry.second.current_name == new_entry.second.current_name);
  };
  return old_names.routines == new_names.routines &&
         std::ranges::equal(old_names.relations, new_names.relations, is_same_relation);
}

bool is_dropped_column(std::uint32_t position, const Table& before, const Table& after) {
  return position < std::min(before.columns.size(), after.columns.size()) &&
         !before.columns[position].is_hidden && after.columns[position].is_hidden;
}

}  // namespace

bool is_replaced(const OwnedObject& object, const Catalog& before, const Catalog& after) {
  if (object.kind == ObjectKind::view) {
    const auto old_view = before.find_view(object.name);
    const auto new_view = after.find_view(object.name);
    return old_view && new_view &&
           (old_view->definition != new_view->definition ||
            !has_same_meaning(old_view->bindings, before, new_view->bindings, after));
  }
  if (object.kind != ObjectKind::function && object.kind != ObjectKind::procedure) return false;
  const auto old_routine = before.find_routine(object.name);
  const auto new_routine = after.find_routine(object.name);
  return old_routine && new_routine &&
         (old_routine->definition != new_routine->definition ||
          (old_routine->bindings && new_routine->bindings &&
           !has_same_meaning(*old_routine->bindings, before, *new_routine->bindings, after)));
}

bool uses_dropped_column(const RequiredPrivilege& required, const Catalog& before,
                         const Catalog& after) {
  if (required.object.kind != ObjectKind::table) return false;
  const auto old_table = before.find_table(required.object.name);
  const auto new_table = old_table ? after.find_table_by_id(old_table->id) : nullptr;
  return new_table && std::ranges::any_of(required.columns, [&](std::uint32_t position) {
           return is_dropped_column(position, *old_table, *new_table);
         });
}

bool has_narrowing_change(const Catalog& before, const Catalog& after) {
  const auto is_narrowed_table = [&](const auto& entry) {
    const Table& original = *entry.second;
    auto table = after.find_table(entry.first);
    if (!table || table->id != original.id) table = after.find_table_by_id(original.id);
    return !table || std::ranges::any_of(std::views::iota(0U, std::uint32_t(table->columns.size())),
                                         [&](std::uint32_t position) {
                                           return is_dropped_column(position, original, *table);
                                         });
  };
  // A block can also drop and create one name, which shows as other grants.
  const auto is_narrowed = [&](const auto& object) {
    const OwnedObject identity = identify_object(*object);
    return get_access(before, identity) != get_access(after, identity) ||
           is_replaced(identity, before, after);
  };
  return std::ranges::any_of(before.get_tables(), is_narrowed_table) ||
         std::ranges::any_of(before.get_views(),
                             [&](const auto& entry) {
                               return !after.find_view(entry.first) || is_narrowed(entry.second);
                             }) ||
         std::ranges::any_of(before.get_routines(), [&](const auto& entry) {
           return !after.find_routine(entry.first) || is_narrowed(entry.second);
         });
}

}  // namespace interlock::sql
