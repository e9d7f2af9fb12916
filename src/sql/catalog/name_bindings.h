#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <cstdint>
#include <string>

namespace interlock::proto {
class NameBindings;
}  // namespace interlock::proto

namespace interlock::sql {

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

  absl::btree_map<std::string, RelationBinding> relations;  // By the name in the text.
  absl::btree_set<std::string> routines;
  // The environment of date and time literals. Without `time_zone`, it is the calling session's.
  std::string time_zone;
  std::int64_t timestamp = 0;
};

void encode_name_bindings(const NameBindings& bindings, proto::NameBindings& encoded);
NameBindings decode_name_bindings(const proto::NameBindings& encoded);

}  // namespace interlock::sql
