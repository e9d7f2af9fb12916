#pragma once

#include <algorithm>
#include <array>
#include <optional>
#include <string>
#include <string_view>

#include "sql/catalog/catalog.h"
#include "sql/expression/builtin_function.h"
#include "sql/parse/quoting.h"

// The extensions that CREATE EXTENSION accepts. Their code is built in.
namespace interlock::sql {

inline constexpr std::string_view btree_gist_extension = "btree_gist";
inline constexpr std::string_view citext_extension = "citext";

struct Extension {
  std::string_view name;
  std::string_view version;  // That of PostgreSQL 15.
  std::string_view comment;
};

// The first is always installed, in pg_catalog.
inline constexpr auto available_extensions = std::to_array<Extension>({
    {"plpgsql", "1.0", "PL/pgSQL procedural language"},
    {btree_gist_extension, "1.7", "support for indexing common datatypes in GiST"},
    {citext_extension, "1.6", "data type for case-insensitive character strings"},
    {"pgcrypto", "1.3", "cryptographic functions"},
    {"uuid-ossp", "1.1", "generate universally unique identifiers (UUIDs)"},
});

inline const Extension* find_extension(std::string_view name) {
  const auto* extension = std::ranges::find(available_extensions, name, &Extension::name);
  return extension != available_extensions.end() ? extension : nullptr;
}

// Returns the schema of the installed extension that has the function `function_name`, if any.
inline std::optional<std::string_view> find_extension_schema(const Catalog& catalog,
                                                             std::string_view function_name) {
  const auto extension =
      catalog.get_extensions().find(std::string(find_function_extension(function_name)));
  if (extension == catalog.get_extensions().end()) return std::nullopt;
  return extension->second;
}

// True if the type `name` is that of the extension citext, unless a user's type has that name.
inline bool names_citext(const Catalog& catalog, QualifiedName name) {
  const auto extension = catalog.get_extensions().find(std::string(citext_extension));
  return name.name == citext_extension && extension != catalog.get_extensions().end() &&
         (name.schema.empty() || name.schema == extension->second);
}

// Qualifies the type unless PostgreSQL would find it in the search path.
inline std::string format_citext_name(const Catalog& catalog) {
  const auto extension = catalog.get_extensions().find(std::string(citext_extension));
  const bool is_visible = extension == catalog.get_extensions().end() ||
                          std::ranges::count(catalog.get_search_path(), extension->second) != 0;
  return (is_visible ? "" : quote_identifier(extension->second) + '.').append(citext_extension);
}

}  // namespace interlock::sql
