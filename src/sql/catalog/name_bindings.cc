#include "sql/catalog/name_bindings.h"

#include <fmt/format.h>

#include "proto/catalog.pb.h"

namespace interlock::sql {

std::string get_binding_key(QualifiedName name, const SearchPath& path) {
  if (name.schema.empty() || (name.schema == public_schema && is_default_search_path(path)))
    return std::string(name.name);
  return fmt::format("{}.{}", name.schema, name.name);
}

std::string get_result_binding_key(std::string_view stored_name) {
  return std::string(1, '\0').append(stored_name);  // No name contains this byte.
}

void encode_name_bindings(const NameBindings& bindings, proto::NameBindings& encoded) {
  for (const auto& [name, relation] : bindings.relations) {
    proto::RelationBinding& encoded_relation = *encoded.add_relations();
    encoded_relation.set_name(name);
    encoded_relation.set_current_name(relation.current_name);
    for (const auto& [position, column_name] : relation.columns) {
      proto::ColumnBinding& column = *encoded_relation.add_columns();
      column.set_position(position);
      column.set_name(column_name);
    }
  }
  for (const std::string& routine : bindings.routines) encoded.add_routines(routine);
  for (const std::string& type : bindings.types) encoded.add_types(type);
  if (!is_default_search_path(bindings.search_path)) {
    encoded.add_search_path("pg_catalog");  // It tells an empty path from the default.
    for (const std::string& schema : bindings.search_path) encoded.add_search_path(schema);
  }
  encoded.set_time_zone(bindings.time_zone);
  encoded.set_timestamp(bindings.timestamp);
  encoded.set_is_complete(bindings.is_complete);
  encoded.set_binder_version(static_cast<std::uint32_t>(bindings.binder_version));
}

NameBindings decode_name_bindings(const proto::NameBindings& encoded) {
  NameBindings bindings{.routines = {encoded.routines().begin(), encoded.routines().end()},
                        .time_zone = encoded.time_zone(),
                        .timestamp = encoded.timestamp(),
                        .is_complete = encoded.is_complete(),
                        .binder_version = BinderVersion{encoded.binder_version()}};
  bindings.types.insert(encoded.types().begin(), encoded.types().end());
  if (!encoded.search_path().empty())
    bindings.search_path.assign(encoded.search_path().begin() + 1, encoded.search_path().end());
  for (const proto::RelationBinding& encoded_relation : encoded.relations()) {
    RelationBinding& relation = bindings.relations[encoded_relation.name()];
    relation.current_name = encoded_relation.current_name();
    for (const proto::ColumnBinding& column : encoded_relation.columns()) {
      relation.columns[column.position()] = column.name();
    }
  }
  return bindings;
}

}  // namespace interlock::sql
