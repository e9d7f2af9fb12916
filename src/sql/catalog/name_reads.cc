#include "sql/catalog/name_reads.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>

#include <algorithm>
#include <span>
#include <utility>

#include "base/ascii.h"
#include "sql/catalog/access.h"
#include "sql/catalog/overloads.h"
#include "sql/catalog/role_privileges.h"

namespace interlock::sql {
namespace {

// The sites check a table's version, but only after a plan has converted values to its types.
bool have_same_leading_columns(const Table& first, const Table& second) {
  const std::size_t count = std::min(first.columns.size(), second.columns.size());
  return std::ranges::equal(std::span(first.columns).first(count),
                            std::span(second.columns).first(count),
                            [](const Column& left, const Column& right) {
                              return left.name == right.name && left.type == right.type;
                            });
}

template <typename Pointer, typename Encode>
bool have_same_encoding(const Pointer& first, const Pointer& second, Encode encode) {
  return first == second || (first && second && encode(*first) == encode(*second));
}

NameChange compare_resolution(NameKind kind, QualifiedName name, const Catalog& before,
                              const SearchPath& path_before, const Catalog& after,
                              const SearchPath& path_after) {
  const std::string earlier = before.resolve_name(kind, name, path_before);
  const std::string later = after.resolve_name(kind, name, path_after);
  if (earlier == later) return compare_object(kind, earlier, before, after);
  const bool is_absent = !before.has_object(kind, earlier) && !after.has_object(kind, later);
  return is_absent ? NameChange::none : NameChange::meaning;
}

SearchPath resolve_read_path(const NameRead& read, const SessionPath& session,
                             const Catalog& catalog) {
  std::string_view role_name = read.definer_role ? *read.definer_role : session.role_name;
  if (role_name == bootstrap_role) role_name = session.administrator_name;
  // A routine without a search path of its own keeps that of its caller.
  if (!read.search_path) role_name = session.role_name;
  SearchPath path =
      catalog.resolve_search_path(read.search_path.value_or(session.setting), role_name);
  remove_unusable_schemas(
      catalog, role_name == session.administrator_name ? bootstrap_role : role_name, path);
  return path;
}

// Returns the runs of letters and digits in lower case. An identifier has the same ones however it
// is quoted.
std::vector<std::string> split_words(std::string_view text) {
  std::vector<std::string> words(1);
  for (const char byte : text) {
    if (!absl::ascii_isalnum(static_cast<unsigned char>(byte)) && byte != '_') {
      if (!words.back().empty()) words.emplace_back();
    } else {
      words.back() += absl::ascii_tolower(static_cast<unsigned char>(byte));
    }
  }
  if (words.back().empty()) words.pop_back();
  return words;
}

}  // namespace

void PlanNames::add_read(NameRead read) {
  if (std::ranges::count(reads, read) == 0) reads.push_back(std::move(read));
}

NameChange compare_object(NameKind kind, std::string_view name, const Catalog& before,
                          const Catalog& after) {
  const auto to_change = [](bool is_same) {
    return is_same ? NameChange::none : NameChange::meaning;
  };
  // A view, and a routine with SECURITY DEFINER, run as their owner.
  const auto has_same_owner = [&](const auto& object) {
    return !object || get_access(before, identify_object(*object)).owner ==
                          get_access(after, identify_object(*object)).owner;
  };
  if (kind == NameKind::routine) {
    const auto is_same = [&](const auto& earlier, const auto& later) {
      return have_same_encoding(earlier, later, encode_routine) && has_same_owner(earlier);
    };
    return to_change(
        std::ranges::equal(list_overloads(before, name), list_overloads(after, name), is_same));
  }
  if (kind == NameKind::type) {
    return to_change(
        have_same_encoding(before.find_type(name), after.find_type(name), encode_user_type));
  }
  if (const auto table = before.find_table(name)) {
    const auto later = after.find_table(name);
    if (!later || later->id != table->id) return NameChange::meaning;
    if (later->version == table->version) return NameChange::none;
    return have_same_leading_columns(*table, *later) ? NameChange::table_definition
                                                     : NameChange::table_columns;
  }
  const auto get_id = [](const auto& object) { return object ? object->id : 0; };
  return to_change(!after.find_table(name) &&
                   have_same_encoding(before.find_view(name), after.find_view(name), encode_view) &&
                   has_same_owner(before.find_view(name)) &&
                   get_id(before.get_sequences().find_by_name(name)) ==
                       get_id(after.get_sequences().find_by_name(name)) &&
                   before.has_object(kind, name) == after.has_object(kind, name));
}

NameChange compare_name(const NameRead& read, const SessionPath& path, const Catalog& before,
                        const Catalog& after) {
  if (!read.schema.empty())
    return compare_resolution(read.kind, {read.schema, read.name}, before, {}, after, {});
  NameChange change =
      compare_resolution(read.kind, {"", read.name}, before, resolve_read_path(read, path, before),
                         after, resolve_read_path(read, path, after));
  if (!read.has_dynamic_path) return change;
  SearchPath schemas = {std::string(public_schema)};
  for (const Catalog* catalog : {&before, &after})
    schemas.insert(schemas.end(), catalog->get_schemas().begin(), catalog->get_schemas().end());
  for (const std::string& schema : schemas) {
    change =
        std::max(change, compare_resolution(read.kind, {schema, read.name}, before, {}, after, {}));
  }
  return change;
}

bool mentions_changed_name(std::string_view text, const Catalog& before, const Catalog& after) {
  if (to_lower_case(text).find("u&") != std::string::npos) return true;  // It has escapes.
  const std::vector<std::string> text_words = split_words(text);
  const absl::flat_hash_set<std::string> words(text_words.begin(), text_words.end());
  const auto is_mentioned = [&](std::string_view name) {
    std::vector<std::string> name_words = split_words(name);
    // The parser truncates a name to 63 bytes, or to the start of the character there.
    constexpr std::size_t min_truncated_bytes = 60;
    if (name.size() >= min_truncated_bytes && !name_words.empty()) name_words.pop_back();
    return std::ranges::all_of(name_words, [&](const auto& word) { return words.contains(word); });
  };
  const auto has_changed_name = [&](const Catalog& catalog, const Catalog& other) {
    const auto is_changed = [&](NameKind kind, const std::string& stored_name) {
      return is_mentioned(catalog.split_name(stored_name).name) &&
             compare_object(kind, stored_name, catalog, other) != NameChange::none;
    };
    const auto has_changed_object = [&](NameKind kind, const auto& objects) {
      return std::ranges::any_of(
          objects, [&](const auto& entry) { return is_changed(kind, entry.second->name); });
    };
    const auto has_changed_index = [&](const auto& entry) {
      return std::ranges::any_of(entry.second->indexes, [&](const Index& index) {
        const QualifiedName name{catalog.split_name(entry.first).schema, index.name};
        return is_mentioned(index.name) && compare_resolution(NameKind::relation, name, catalog, {},
                                                              other, {}) != NameChange::none;
      });
    };
    const auto is_changed_user = [&](const auto& entry) {
      return is_mentioned(entry.first) && !other.find_user(entry.first);
    };
    const auto is_changed_schema = [&](const std::string& schema) {
      return is_mentioned(schema) && !other.has_schema(schema);
    };
    const auto is_changed_database = [&](const auto& entry) {
      return is_mentioned(entry.second) && !other.get_created_databases().contains(entry.first);
    };
    return std::ranges::any_of(catalog.get_created_databases(), is_changed_database) ||
           has_changed_object(NameKind::relation, catalog.get_tables()) ||
           has_changed_object(NameKind::relation, catalog.get_views()) ||
           has_changed_object(NameKind::relation, catalog.get_sequences().get_all()) ||
           has_changed_object(NameKind::routine, catalog.get_routines()) ||
           has_changed_object(NameKind::type, catalog.get_types()) ||
           std::ranges::any_of(catalog.get_tables(), has_changed_index) ||
           std::ranges::any_of(catalog.get_users(), is_changed_user) ||
           std::ranges::any_of(catalog.get_schemas(), is_changed_schema);
  };
  return has_changed_name(before, after) || has_changed_name(after, before);
}

}  // namespace interlock::sql
