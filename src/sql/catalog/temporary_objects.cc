#include "sql/catalog/temporary_objects.h"

#include <fmt/format.h>

#include <algorithm>
#include <optional>
#include <utility>

#include "base/big_endian.h"
#include "base/error.h"
#include "kv/write_batch.h"
#include "sql/catalog/access.h"
#include "sql/catalog/keys.h"
#include "sql/catalog/objects.h"

namespace interlock::sql {
namespace {

constexpr KeySpace cleanup_key_space{0x0100'0000'0000'0200};

// `suffix` follows the kind in the key of a descriptor.
bool is_temporary_descriptor(CatalogRowKind kind, std::string_view suffix) {
  if (kind == CatalogRowKind::table || kind == CatalogRowKind::sequence)
    return is_temporary_id(load_big_endian(suffix));
  return kind == CatalogRowKind::schema ? suffix == temporary_schema : is_temporary_name(suffix);
}

// See CatalogObject::get_identity().
bool is_temporary_identity(std::string_view identity) {
  constexpr std::size_t id_digit_count = 16;
  if (identity.empty()) return false;
  const auto kind = ObjectClass{identity.front()};
  identity.remove_prefix(1);
  if (kind == ObjectClass::view || kind == ObjectClass::routine || kind == ObjectClass::type ||
      kind == ObjectClass::domain_constraint || kind == ObjectClass::extension ||
      kind == ObjectClass::schema)
    return is_temporary_name(identity);
  return identity.starts_with(fmt::format("{:x}", temporary_id_prefix)) &&
         identity.substr(0, identity.find('.')).size() == id_digit_count;
}

void append_erasures(std::string& batch, const std::vector<kv::KeyRange>& ranges) {
  for (const kv::KeyRange& range : ranges)
    kv::append_write(batch, {kv::WriteKind::erase_range, range.begin, range.end});
}

std::string encode_cleanup(std::string_view cleanup_key, std::string_view key,
                           std::string_view row) {
  CatalogChange removal;
  if (get_catalog_row_kind(key) == CatalogRowKind::table) {
    removal.drop_table(decode_table(row));
  } else {
    removal.drop_sequence(decode_sequence(row));
  }
  std::string batch;
  kv::append_write(batch, {kv::WriteKind::erase, cleanup_key, {}});
  for (const auto& [erased_key, no_row] : extract_temporary_writes(removal).writes)
    kv::append_write(batch, {kv::WriteKind::erase, erased_key, {}});
  append_erasures(batch, removal.dropped_ranges);
  return batch;
}

// Compares what temporary objects depend on in two catalogs that have them.
class DependencyComparison {
 public:
  DependencyComparison(const Catalog& before, const Catalog& after)
      : before_(before), after_(after) {}

  bool holds_for(const NameBindings& bindings) const {
    return std::ranges::all_of(bindings.relations,
                               [&](const auto& entry) { return has_relation(entry.second); }) &&
           std::ranges::all_of(bindings.types,
                               [&](const std::string& name) { return has_type(name); }) &&
           std::ranges::all_of(bindings.routines,
                               [&](const std::string& name) { return has_routine(name); });
  }

  bool holds_for(const Table& table) const {
    const auto is_intact = [&](const Column& column) {
      return column.is_hidden ||
             (has_enum(column.type) && has_type(column.domain_name) &&
              (column.sequence_id == 0 || after_.get_sequences().find_by_id(column.sequence_id)) &&
              (!column.default_bindings || holds_for(*column.default_bindings)));
    };
    return std::ranges::all_of(table.columns, is_intact) &&
           std::ranges::all_of(table.triggers, [&](const Trigger& trigger) {
             return has_routine(trigger.function_name);
           });
  }

 private:
  // False if another object has taken the name of `object`, which points into `before_`.
  bool has_same_oid(CatalogObject object, std::string_view stored_name) const {
    object.name = before_.split_name(stored_name);
    return get_object_oid(before_, object) == get_object_oid(after_, object);
  }

  bool has_enum(Type type) const {
    if (!type.is_user_defined()) return true;
    const TypeId id = type.is_array() ? get_element_type(type.id) : type.id;
    return std::ranges::any_of(
        after_.get_types(), [&](const auto& entry) { return entry.second->column.type.id == id; });
  }

  bool has_type(std::string_view name) const {
    const auto earlier = before_.find_type(name);
    const auto later = after_.find_type(name);
    return !earlier || (later && encode_user_type(*earlier) == encode_user_type(*later));
  }

  // Its body may have been replaced.
  bool has_routine(std::string_view name) const {
    const auto earlier = before_.find_routine(name);
    const auto later = after_.find_routine(name);
    const auto get_result_types = [](const Routine& routine) {
      return routine.header ? routine.header->result_types : std::vector<Type>();
    };
    return !earlier ||
           (later && has_same_oid({.kind = ObjectClass::routine, .routine = earlier.get()}, name) &&
            get_result_types(*earlier) == get_result_types(*later) &&
            std::ranges::equal(earlier->parameters, later->parameters, {}, &RoutineParameter::type,
                               &RoutineParameter::type));
  }

  bool has_relation(const RelationBinding& binding) const {
    const std::string& name = binding.current_name;
    if (const auto view = before_.find_view(name)) {
      const auto later = after_.find_view(name);
      return later && has_same_oid({.kind = ObjectClass::view, .view = view.get()}, name) &&
             std::ranges::mismatch(view->columns, later->columns).in1 == view->columns.end();
    }
    if (const auto sequence = before_.get_sequences().find_by_name(name)) {
      const auto later = after_.get_sequences().find_by_name(name);
      return later && later->id == sequence->id;
    }
    const auto table = before_.find_table(name);
    if (!table) {
      const auto indexed_table = before_.find_indexed_table(name);
      if (!after_.has_object(NameKind::relation, name)) return false;
      return !indexed_table ||
             has_same_oid({.kind = ObjectClass::index, .table = indexed_table.get()}, name);
    }
    const auto later = after_.find_table(name);
    return later && later->id == table->id &&
           std::ranges::all_of(binding.columns, [&](const auto& entry) {
             const std::uint32_t position = entry.first;
             return position < later->columns.size() && !later->columns[position].is_hidden &&
                    later->columns[position].type == table->columns[position].type;
           });
  }

  const Catalog& before_;
  const Catalog& after_;
};

// Returns the change that leaves no object of `after` with a dependency that it lacks, but for
// those on the objects that it changes.
CatalogChange invalidate_objects(const Catalog& before, const Catalog& after) {
  const DependencyComparison comparison(before, after);
  CatalogChange change{.version = after.get_version()};
  const auto try_invalidate = [&](const std::string& descriptor_key) {
    const std::string key = make_invalidation_key(descriptor_key);
    return !after.get_temporary_rows()->contains(key) && change.writes.try_emplace(key, "").second;
  };
  for (const auto& [name, stored] : after.get_tables()) {
    if (!stored->is_temporary() || comparison.holds_for(*stored) ||
        !try_invalidate(make_table_key(stored->id)))
      continue;
    Table table = *stored;
    table.triggers.clear();
    for (Column& column : table.columns) remove_default(column);
    change.put_table(table);
  }
  for (const auto& [name, view] : after.get_views()) {
    if (is_temporary_name(name) && !comparison.holds_for(view->bindings) &&
        try_invalidate(make_view_key(name)))
      change.put_view({.name = name,
                       .definition = "CREATE VIEW invalid AS SELECT",
                       .bindings = {.is_complete = true}});
  }
  // No statement finds another routine in the place of one that is gone.
  for (const auto& [name, routine] : after.get_routines()) {
    if (!is_temporary_name(name) ||
        ((!routine->bindings || comparison.holds_for(*routine->bindings)) &&
         comparison.holds_for(routine->header.value().bindings)))
      continue;
    change.drop_routine(name);
    change.writes[identify_object(*routine).access_key] = std::nullopt;
  }
  return change;
}

// Returns the name that the role `name` of `before` has in `after`, or nullopt if it was dropped.
std::optional<std::string> follow_role(const std::string& name, const Catalog& before,
                                       const Catalog& after) {
  const std::shared_ptr<const User> earlier = before.find_user(name);
  if (!earlier) return name;  // It is built in.
  if (const auto later = after.find_user(name); later && later->id == earlier->id) return name;
  const auto renamed = std::ranges::find(after.get_users(), earlier->id,
                                         [](const auto& entry) { return entry.second->id; });
  return renamed != after.get_users().end() ? std::optional(renamed->first) : std::nullopt;
}

// Returns `access`, whose roles are those of `before`, with the roles of `after`. A dropped role
// loses its grants. Its objects pass to PUBLIC, so they lend no privilege, and can be dropped.
Access follow_roles(const Access& access, const Catalog& before, const Catalog& after) {
  Access result{follow_role(access.owner, before, after).value_or(std::string(public_role))};
  const auto follow = [&](const std::string& role) {
    return role == access.owner ? result.owner : follow_role(role, before, after);
  };
  for (Grant grant : access.grants) {
    const std::optional<std::string> grantee = follow(grant.grantee);
    const std::optional<std::string> grantor = follow(grant.grantor);
    if (!grantee || !grantor) continue;
    grant.grantee = *grantee;
    grant.grantor = *grantor;
    result.add_grant(grant);
  }
  return result;
}

}  // namespace

bool is_temporary_row(std::string_view key) {
  const std::optional<CatalogRowKind> kind = get_catalog_row_kind(key);
  if (!kind || is_temporary_catalog_key(key)) return kind.has_value();
  const std::string_view suffix = get_catalog_key_suffix(key);
  if (kind == CatalogRowKind::object_record) return is_temporary_identity(suffix);
  if (kind == CatalogRowKind::access)
    return is_temporary_descriptor(CatalogRowKind{suffix.front()}, suffix.substr(1));
  return (kind == CatalogRowKind::view || kind == CatalogRowKind::routine ||
          kind == CatalogRowKind::type || kind == CatalogRowKind::table_name) &&
         is_temporary_name(suffix);
}

Catalog attach_temporary_objects(const Catalog& shared, const TemporaryObjects& objects) {
  CatalogChange addition{.version = shared.get_version()};
  addition.writes.insert(objects.rows->begin(), objects.rows->end());
  if (shared.get_version() == objects.base->get_version()) return shared.apply_change(addition);
  const Catalog before = objects.base->apply_change(addition);
  for (auto& [key, row] : addition.writes) {
    if (get_catalog_row_kind(key) == CatalogRowKind::access)
      row = encode_access(follow_roles(decode_access(row.value()), before, shared));
  }
  Catalog result = shared.apply_change(addition);
  while (true) {
    const CatalogChange invalidation = invalidate_objects(before, result);
    if (invalidation.writes.empty()) return result;
    result = result.apply_change(invalidation);
  }
}

SearchPath make_definer_path(SearchPath path) {
  if (std::ranges::count(path, temporary_schema) == 0) path.emplace_back(temporary_schema);
  return path;
}

void check_temporary_relation(const Catalog& catalog, std::string_view stored_name) {
  if (!catalog.has_temporary_objects() || !is_temporary_name(stored_name)) return;
  const std::shared_ptr<const Table> table = catalog.find_table(stored_name);
  if (!catalog.get_temporary_rows()->contains(
          make_invalidation_key(table ? make_table_key(table->id) : make_view_key(stored_name))))
    return;
  Error error(
      error_code::object_not_in_prerequisite_state,
      fmt::format("another session has changed or dropped an object on which \"{}\" depends",
                  stored_name));
  error.hint = "Drop the temporary table or view, and create it again.";
  throw std::move(error);
}

CatalogChange extract_temporary_writes(CatalogChange& change) {
  CatalogChange temporary;
  for (auto& [key, row] : change.writes) {
    if (is_temporary_row(key)) temporary.writes[key] = std::move(row);
  }
  for (const auto& [key, row] : temporary.writes) change.writes.erase(key);
  return temporary;
}

std::string encode_temporary_writes(const CatalogChange& change, std::string_view session_key) {
  const std::string prefix = get_cleanup_range(session_key).begin;
  std::string batch;
  const auto append_row = [&](std::string_view key, const std::optional<std::string>& row) {
    kv::append_write(batch,
                     {row ? kv::WriteKind::put : kv::WriteKind::erase, key, row.value_or("")});
  };
  append_row(prefix, std::nullopt);
  for (const auto& [key, row] : change.writes) {
    const std::optional<CatalogRowKind> kind = get_catalog_row_kind(key);
    if (kind == CatalogRowKind::table || kind == CatalogRowKind::table_version)
      append_row(key, row);
    if (kind != CatalogRowKind::table && kind != CatalogRowKind::sequence) continue;
    const std::string cleanup_key = prefix + key.substr(kv::key_space_size);
    append_row(cleanup_key,
               row ? std::optional(encode_cleanup(cleanup_key, key, *row)) : std::nullopt);
  }
  append_erasures(batch, change.dropped_ranges);
  return batch;
}

kv::KeyRange get_cleanup_range(std::string_view session_key_prefix) {
  const std::string prefix = make_key_prefix(cleanup_key_space).append(session_key_prefix);
  return {prefix, prefix + '\xff'};
}

}  // namespace interlock::sql
