#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "sql/parse/relation_name.h"

namespace interlock::proto {
class NameBindings;
}  // namespace interlock::proto

namespace interlock::sql {

inline constexpr std::string_view public_schema = "public";
// Each session has its own. See sql/catalog/temporary_objects.h.
inline constexpr std::string_view temporary_schema = "pg_temp";

inline bool is_temporary_name(std::string_view stored_name) {
  return stored_name.starts_with("pg_temp.");
}

// The schemas in which an unqualified name is looked up, after pg_catalog.
using SearchPath = std::vector<std::string>;

inline bool is_default_search_path(const SearchPath& path) {
  return path.size() == 1 && path.front() == public_schema;
}

// The typing rules under which SQL text is bound. Stored text keeps those of its creation. The
// values are stored.
enum class BinderVersion : std::uint32_t {
  // current_user, session_user, current_database() and void results are text, and xid is bigint.
  v0 = 0,
  v1 = 1,  // Cluster version 5. They have the types of PostgreSQL.
};

inline constexpr BinderVersion latest_binder_version = BinderVersion::v1;

struct RelationBinding {
  bool operator==(const RelationBinding&) const = default;

  std::string current_name;  // Follows renaming.
  // The columns that the text uses, by position, under the names that they had then.
  absl::btree_map<std::uint32_t, std::string> columns;
};

// What the names and literals in stored SQL text meant when it was stored. The text is bound again
// for each plan, but sees only these objects, so no later schema change or setting alters its
// meaning. They are also its dependencies.
struct NameBindings {
  bool operator==(const NameBindings&) const = default;

  // By get_binding_key() of the name in the text, or by get_result_binding_key().
  absl::btree_map<std::string, RelationBinding> relations;
  absl::btree_set<std::string> routines;
  absl::btree_set<std::string> types;
  SearchPath search_path = {std::string(public_schema)};  // For routines and types.
  // The environment of date and time literals. Without `time_zone`, it is the calling session's.
  std::string time_zone;
  std::int64_t timestamp = 0;
  // If false, `relations` may lack those that regclass literals name or that routines return. Never
  // true before cluster version 4.
  bool is_complete = false;
  BinderVersion binder_version = BinderVersion::v0;
};

// These return keys of NameBindings::relations: for a name under `path`, and for the relation whose
// rows the routine `stored_name` returns.
std::string get_binding_key(QualifiedName name, const SearchPath& path);
std::string get_result_binding_key(std::string_view stored_name);

void encode_name_bindings(const NameBindings& bindings, proto::NameBindings& encoded);
NameBindings decode_name_bindings(const proto::NameBindings& encoded);

}  // namespace interlock::sql
