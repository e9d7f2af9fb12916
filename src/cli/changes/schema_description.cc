#include "cli/changes/schema_description.h"

#include <algorithm>
#include <string>

#include "base/big_endian.h"
#include "sql/bind/routine_signature.h"
#include "sql/catalog/keys.h"
#include "sql/catalog/sequence.h"
#include "sql/system/stored_text.h"
#include "sql/types/enum_type.h"
#include "sql/types/text_format.h"

namespace interlock::cli {
namespace {

using Json = nlohmann::ordered_json;

Json list_column_names(const sql::Table& table, const std::vector<std::uint32_t>& positions) {
  Json names = Json::array();
  for (const std::uint32_t position : positions) names.push_back(table.columns[position].name);
  return names;
}

Json describe_labels(sql::Type type) {
  const auto definition = sql::get_enum_type(type.id);
  Json labels = Json::object();
  for (std::size_t index = 0; index < definition->labels.size(); ++index) {
    labels[std::to_string(definition->values[index])] = definition->labels[index];
  }
  return labels;
}

Json describe_column(const sql::Column& column, std::size_t position, bool is_added) {
  Json result = {{"id", position + 1},
                 {"name", column.name},
                 {"type", sql::format_exact_type(column.type)},
                 {"not_null", column.is_not_null},
                 {"default", column.default_text.empty() ? Json() : Json(column.default_text)}};
  if (column.identity != sql::Identity::none && column.default_text.empty()) {
    result["identity"] = column.identity == sql::Identity::always ? "always" : "by default";
  }
  if (column.generated_value) {
    result["default"] = nullptr;
    result["generated"] = column.default_text;
  }
  if (!column.domain_name.empty()) result["domain"] = column.domain_name;
  if (column.type.is_user_defined()) result["labels"] = describe_labels(column.type);
  if (is_added) {
    const sql::Value& value = column.missing_value;
    result["initial_value"] = value.is_null() ? Json() : Json(sql::format_text(value, column.type));
  }
  return result;
}

Json describe_index(const sql::Table& table, const sql::Index& index) {
  Json result = {{"name", index.name},
                 {"columns", Json::array()},
                 {"unique", index.is_unique},
                 {"primary", index.is_primary}};
  for (const std::uint32_t column : index.columns) {
    result["columns"].push_back(
        column < sql::first_expression_column
            ? Json(table.columns[column].name)
            : Json{{"expression", index.expressions[column - sql::first_expression_column].text}});
  }
  for (std::uint32_t position = 0; index.is_exclusion && position < index.columns.size();
       ++position)
    result["exclusion_operators"].push_back(position == index.overlap_position ? "&&" : "=");
  if (index.predicate) result["predicate"] = index.predicate->text;
  for (std::size_t position = 0;
       index.order != sql::IndexOrder() && position < index.columns.size(); ++position) {
    result["order"].push_back(
        std::string(index.order.is_descending(position) ? "DESC" : "ASC") +
        (index.order.is_nulls_first(position) ? " NULLS FIRST" : " NULLS LAST"));
  }
  return result;
}

Json describe_foreign_key(const sql::Table& table, const sql::ForeignKey& key,
                          FeedIdFinder find_feed_id) {
  Json result = {{"name", key.name},
                 {"columns", list_column_names(table, key.columns)},
                 {"parent_table_id", std::to_string(find_feed_id(key.parent_id))}};
  for (const std::uint32_t position : key.parent_columns) {
    result["parent_column_ids"].push_back(position + 1);
  }
  return result;
}

Json describe_sequence(std::string_view row) {
  const sql::Sequence sequence = sql::decode_sequence(row);
  return {{"name", sequence.name},
          {"type", sql::format_type(sequence.type)},
          {"start", std::to_string(sequence.start)},
          {"increment", std::to_string(sequence.increment)},
          {"min_value", std::to_string(sequence.min_value)},
          {"max_value", std::to_string(sequence.max_value)},
          {"cycle", sequence.is_cycling}};
}

// False if `catalog` lacks the schema of `stored_name`, or anything that `bindings` name.
bool has_bound_objects(const sql::Catalog& catalog, std::string_view stored_name,
                       const sql::NameBindings& bindings) {
  const auto has_schema = [&](std::string_view name) {
    return name.find('.') == name.npos || catalog.split_name(name).schema != sql::public_schema;
  };
  const auto make_predicate = [&](sql::NameKind kind) {
    return [&, kind](const std::string& name) {
      return has_schema(name) && catalog.has_object(kind, name);
    };
  };
  return has_schema(stored_name) &&
         std::ranges::all_of(bindings.types, make_predicate(sql::NameKind::type)) &&
         std::ranges::all_of(bindings.routines, make_predicate(sql::NameKind::routine)) &&
         std::ranges::all_of(bindings.relations, make_predicate(sql::NameKind::relation),
                             [](const auto& entry) { return entry.second.current_name; });
}

}  // namespace

const sql::Index& get_feed_key(const sql::Table& table) {
  const auto declared = std::ranges::find_if(table.indexes, [](const sql::Index& index) {
    return index.is_primary && index.state == sql::IndexState::ready;
  });
  return declared == table.indexes.end() ? table.get_primary_key() : *declared;
}

Json describe_table_operation(const char* operation, const sql::Table& table) {
  return {{"operation", operation}, {"table", table.name}, {"table_id", std::to_string(table.id)}};
}

Json describe_table(const sql::Table& table, const sql::Table* previous,
                    FeedIdFinder find_feed_id) {
  Json result = describe_table_operation("define", table);
  result["previous_name"] = previous == nullptr ? Json() : Json(previous->name);
  result["columns"] = Json::array();
  for (std::size_t position = 0; position < table.columns.size(); ++position) {
    if (table.columns[position].is_hidden) continue;
    const bool is_added = previous != nullptr && position >= previous->columns.size();
    result["columns"].push_back(describe_column(table.columns[position], position, is_added));
  }
  const sql::Index& key = get_feed_key(table);
  result["key_columns"] = table.columns[key.columns.back()].is_hidden
                              ? Json::array()
                              : list_column_names(table, key.columns);
  result["has_row_id"] = table.has_hidden_key();
  result["indexes"] = Json::array();
  for (const sql::Index& index : table.indexes) {
    if (index.state == sql::IndexState::ready &&
        (&index != &table.get_primary_key() || !table.has_hidden_key())) {
      result["indexes"].push_back(describe_index(table, index));
    }
  }
  result["checks"] = Json::array();
  for (const sql::CheckConstraint& check : table.checks) {
    result["checks"].push_back({{"name", check.name}, {"condition", check.text}});
  }
  result["foreign_keys"] = Json::array();
  for (const sql::ForeignKey& foreign_key : table.foreign_keys) {
    result["foreign_keys"].push_back(describe_foreign_key(table, foreign_key, find_feed_id));
  }
  if (table.is_replicated) {
    result["replicated"] = true;
  } else if (table.fixed_site != 0) {
    result["site"] = table.fixed_site;
  } else {
    result["site_column"] = table.columns[table.get_primary_key().columns.front()].name;
  }
  result["mirrored"] = table.is_mirrored;
  if (table.expiry) result["ttl_expression"] = table.expiry->text;
  return result;
}

Json describe_definition(const kv::Write& write,
                         absl::FunctionRef<const sql::CatalogSnapshot&()> get_snapshot,
                         bool may_have_later_objects) {
  using enum sql::CatalogRowKind;
  const std::optional<sql::CatalogRowKind> kind = sql::get_catalog_row_kind(write.key);
  if (kind != view && kind != routine && kind != sequence) return nullptr;
  const bool is_drop = write.kind != kv::WriteKind::put;
  const std::string_view suffix = sql::get_catalog_key_suffix(write.key);
  Json result = {{"operation", is_drop ? "drop" : "define"},
                 {"kind", kind == view      ? "view"
                          : kind == routine ? "routine"
                                            : "sequence"}};
  if (kind == sequence) {
    result["id"] = std::to_string(load_big_endian(suffix));
    if (!is_drop) result.update(describe_sequence(write.value));
    return result;
  }
  result["name"] = suffix;
  if (is_drop) return result;
  // The stored text has the names from before any renaming. It is used only where a resumed feed
  // lacks an object of that time, because the history of cluster version 3 has tables alone.
  const sql::CatalogSnapshot& snapshot = get_snapshot();
  const auto can_format = [&](const sql::NameBindings& bindings) {
    return !may_have_later_objects || has_bound_objects(snapshot.get_catalog(), suffix, bindings);
  };
  if (kind == routine) {
    const sql::Routine stored = sql::decode_routine(write.value);
    result["sql"] = can_format(stored.bindings.value_or(sql::NameBindings())) &&
                            can_format(sql::get_header_bindings(snapshot.get_catalog(), stored, {}))
                        ? sql::RoutineDescription(snapshot, stored).format_definition()
                        : stored.definition;
  } else if (const sql::View stored = sql::decode_view(write.value); can_format(stored.bindings)) {
    std::string query = sql::format_view_query(snapshot, stored);
    query.pop_back();  // The semicolon.
    result["sql"] = "CREATE VIEW " +
                    snapshot.get_catalog().format_name(sql::NameKind::relation, suffix) + " AS" +
                    query;
  } else {
    result["sql"] = stored.definition;
  }
  return result;
}

}  // namespace interlock::cli
