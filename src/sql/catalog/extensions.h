#pragma once

#include <algorithm>
#include <array>
#include <string_view>

// The extensions that CREATE EXTENSION accepts. Their code is built in.
namespace interlock::sql {

inline constexpr std::string_view btree_gist_extension = "btree_gist";

struct Extension {
  std::string_view name;
  std::string_view version;  // That of PostgreSQL 15.
  std::string_view comment;
};

// The first is always installed, in pg_catalog.
inline constexpr auto available_extensions = std::to_array<Extension>({
    {"plpgsql", "1.0", "PL/pgSQL procedural language"},
    {btree_gist_extension, "1.7", "support for indexing common datatypes in GiST"},
});

inline const Extension* find_extension(std::string_view name) {
  const auto* extension = std::ranges::find(available_extensions, name, &Extension::name);
  return extension != available_extensions.end() ? extension : nullptr;
}

}  // namespace interlock::sql
