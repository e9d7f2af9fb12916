#include "sql/bind/bind_context.h"

#include <algorithm>
#include <array>

#include "sql/expression/expression_builder.h"
#include "sql/types/utf8.h"

namespace interlock::sql {
namespace {

constexpr auto unsupported_type_names = std::to_array<std::string_view>(
    {"bit", "bytea", "char", "cidr", "inet", "json", "jsonb", "money", "name", "oid", "point",
     "record", "regclass", "regtype", "time", "timetz", "tsvector", "varbit", "xml"});

}  // namespace

void BindBudget::count_statement() {
  if (++statement_count_ <= max_statement_count) return;
  throw_error(error_code::statement_too_complex,
              "statement has more than {} subqueries, tables, calls and routine statements",
              max_statement_count);
}

void BindBudget::count_copy(const Expression& expression) {
  visit_nodes(expression, [&](const Expression&) { ++copied_node_count_; });
  if (copied_node_count_ <= max_copied_node_count) return;
  throw_error(error_code::statement_too_complex, "statement repeats more than {} expression nodes",
              max_copied_node_count);
}

void BindContext::set_position(Error& error, int location) const {
  if (error.position != 0 || location < 0 || query.empty()) return;
  error.position = static_cast<int>(count_characters(query.substr(0, location))) + 1;
}

const VirtualTable* BindContext::find_virtual_table(const PgQuery__RangeVar& relation) const {
  if (is_set(relation.catalogname)) return nullptr;
  return system_objects.find_table(relation.schemaname, relation.relname);
}

std::shared_ptr<const Table> BindContext::get_table(const PgQuery__RangeVar& relation) const {
  try {
    if (find_virtual_table(relation) != nullptr) {
      throw_error(error_code::wrong_object_type, "\"{}\" is a read-only system view",
                  relation.relname);
    }
    const std::string name(get_relation_name(relation));
    if (recorded_bindings != nullptr) recorded_bindings->relations[name].current_name = name;
    if (auto table = catalog.find_table(
            stored_bindings != nullptr ? stored_bindings->relations.at(name).current_name : name)) {
      return table;
    }
    throw_error(error_code::undefined_table, "relation \"{}\" does not exist", relation.relname);
  } catch (Error& error) {
    set_position(error, relation.location);
    throw;
  }
}

ScopeRange BindContext::make_range(const PgQuery__RangeVar& relation, const Table& table,
                                   std::uint32_t first_column) const {
  ScopeRange range = make_table_range(
      table, relation.alias != nullptr ? relation.alias->aliasname : relation.relname,
      first_column);
  if (stored_bindings != nullptr) {
    range.columns.clear();
    for (const auto& [position, name] : stored_bindings->relations.at(relation.relname).columns) {
      range.columns.push_back({name, first_column + position, table.columns[position].type});
    }
  }
  if (recorded_bindings == nullptr) return range;
  for (ScopeColumn& column : range.columns) {
    column.record_use = [bindings = recorded_bindings, &relation, name = column.name,
                         position = column.index - first_column] {
      bindings->relations[relation.relname].columns[position] = name;
    };
  }
  return range;
}

std::vector<OuterReference> BindContext::bind_inside(const Scope& scope,
                                                     absl::FunctionRef<void()> bind_nested) {
  outer_scopes.push_back({&scope});
  bind_nested();
  std::vector<OuterReference> references = std::move(outer_scopes.back().references);
  outer_scopes.pop_back();
  return references;
}

std::optional<Expression> BindContext::bind_outer_column(std::string_view range_name,
                                                         std::string_view name) {
  for (auto outer = outer_scopes.rbegin(); outer != outer_scopes.rend(); ++outer) {
    const ScopeColumn* column = outer->scope->find_column(range_name, name);
    if (column == nullptr) continue;
    use_column(*column);
    ++outer_reference_count;
    std::vector<OuterReference>& references = outer->references;
    auto reference = std::ranges::find(references, column->index, &OuterReference::column);
    if (reference == references.end()) {
      reference = references.insert(reference, {column->index, allocate_slot()});
    }
    return make_parameter(reference->slot, column->type);
  }
  return std::nullopt;
}

Type bind_type(const PgQuery__TypeName& type_name) {
  refuse_if(type_name.n_array_bounds != 0, "an array type");
  refuse_if(type_name.pct_type != 0, "%TYPE");
  const std::string_view name = get_object_name({type_name.names, type_name.n_names});
  if (std::ranges::count(unsupported_type_names, name) != 0) {
    throw_unsupported(fmt::format("type {}", name));
  }
  const std::optional<TypeId> id = find_type_by_name(name);
  if (!id || id == TypeId::unknown) {
    throw_error(error_code::undefined_object, "type \"{}\" does not exist", name);
  }
  std::vector<int> modifiers;
  for (const Node* modifier : NodeList(type_name.typmods, type_name.n_typmods)) {
    if (modifier->node_case != PG_QUERY__NODE__NODE_A_CONST ||
        modifier->a_const->val_case != PG_QUERY__A__CONST__VAL_IVAL) {
      throw_error(error_code::syntax_error, "type modifiers must be integer constants");
    }
    modifiers.push_back(modifier->a_const->ival->ival);
  }
  return make_type(*id, modifiers);
}

TypeId bind_array_type(const PgQuery__TypeName& type_name) {
  if (get_object_name({type_name.names, type_name.n_names}) == "oid") return TypeId::oid_array;
  refuse_if(type_name.n_typmods != 0, "an array type with a length or precision");
  PgQuery__TypeName element_name = type_name;
  element_name.n_array_bounds = 0;
  return get_array_type(bind_type(element_name).id);
}

}  // namespace interlock::sql
