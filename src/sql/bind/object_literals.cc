#include "sql/bind/object_literals.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>
#include <map>
#include <optional>
#include <tuple>
#include <utility>

#include "base/error.h"
#include "sql/parse/lexer.h"
#include "sql/parse/quoting.h"

namespace interlock::sql {
namespace {

// Their first parameter has the type regclass in PostgreSQL.
constexpr auto relation_functions = std::to_array<std::string_view>(
    {"currval", "interlock_advance_sequence", "interlock_sequence_state", "nextval",
     "pg_indexes_size", "pg_relation_is_publishable", "pg_relation_size", "pg_sequence_last_value",
     "pg_table_size", "pg_total_relation_size", "setval"});

struct ObjectLiteral {
  NameKind kind = NameKind::relation;
  std::string schema;
  std::string name;
  std::string_view suffix;  // The parameter types of a routine, or the brackets of an array type.
};

// Returns the operand of `node` that names an object, or nullptr, and the kind of that object.
std::pair<const Node*, NameKind> find_name_operand(const Node& node) {
  if (node.node_case == PG_QUERY__NODE__NODE_FUNC_CALL && node.func_call->n_args != 0) {
    const auto [schema, name] =
        get_qualified_name({node.func_call->funcname, node.func_call->n_funcname});
    if ((schema.empty() || is_system_schema(schema)) &&
        std::ranges::count(relation_functions, name) != 0)
      return {node.func_call->args[0], NameKind::relation};
  } else if (node.node_case == PG_QUERY__NODE__NODE_TYPE_CAST &&
             node.type_cast->type_name->n_array_bounds == 0) {
    const PgQuery__TypeName& type = *node.type_cast->type_name;
    const std::string_view name = get_string(*type.names[type.n_names - 1]);
    if (name == "regclass") return {node.type_cast->arg, NameKind::relation};
    if (name == "regtype") return {node.type_cast->arg, NameKind::type};
    if (name == "regproc" || name == "regprocedure")
      return {node.type_cast->arg, NameKind::routine};
  }
  return {nullptr, NameKind::relation};
}

// Returns nullopt for an OID, a built-in type, or text that only its evaluation can refuse.
std::optional<ObjectLiteral> parse_literal(NameKind kind, std::string_view text) {
  if (text == "-" || std::ranges::all_of(text, absl::ascii_isdigit)) return std::nullopt;
  ObjectLiteral literal{kind};
  if (kind != NameKind::relation && (text.ends_with(')') || text.ends_with(']')))
    literal.suffix = text.substr(std::min(text.find_first_of("(["), text.size()));
  text.remove_suffix(literal.suffix.size());
  try {
    std::tie(literal.schema, literal.name) = parse_qualified_name(text);
  } catch (const Error&) {
    return std::nullopt;
  }
  if (kind == NameKind::type && literal.schema.empty() && find_type_by_name(literal.name))
    return std::nullopt;
  return literal;
}

// The keys are the literals' locations.
std::map<int, ObjectLiteral> list_object_literals(const Node& root) {
  std::map<int, ObjectLiteral> literals;
  visit_messages(root.base, [&](const ProtobufCMessage& message) {
    if (message.descriptor != &pg_query__node__descriptor) return;
    const auto [operand, kind] = find_name_operand(reinterpret_cast<const Node&>(message));
    if (operand == nullptr || operand->node_case != PG_QUERY__NODE__NODE_A_CONST ||
        operand->a_const->val_case != PG_QUERY__A__CONST__VAL_SVAL) {
      return;
    }
    if (std::optional<ObjectLiteral> literal = parse_literal(kind, operand->a_const->sval->sval))
      literals[operand->a_const->location] = std::move(*literal);
  });
  return literals;
}

}  // namespace

void record_object_literals(const Node& node, const Catalog& catalog, NameBindings& bindings,
                            bool must_exist) {
  for (const auto& [location, literal] : list_object_literals(node)) {
    const QualifiedName name{literal.schema, literal.name};
    std::string stored_name = catalog.resolve_bound_name(literal.kind, name, bindings);
    if (catalog.has_object(literal.kind, stored_name)) {
      if (literal.kind == NameKind::relation) {
        bindings.relations[get_binding_key(name, bindings.search_path)].current_name =
            std::move(stored_name);
      } else {
        (literal.kind == NameKind::routine ? bindings.routines : bindings.types)
            .insert(std::move(stored_name));
      }
      continue;
    }
    const bool is_system_name = is_system_schema(name.schema) || name.name.starts_with("pg_") ||
                                name.name.starts_with("interlock_");
    // A dump of release 0.3.0 has unqualified literals under an empty path, and must stay
    // restorable.
    if (must_exist && literal.kind == NameKind::relation && !is_system_name &&
        !bindings.search_path.empty())
      throw_error(error_code::undefined_table, "relation \"{}\" does not exist", stored_name);
  }
}

ParsedStatement rewrite_object_literals(
    ParsedStatement parsed, const Catalog& catalog, const NameBindings& bindings,
    absl::FunctionRef<std::string(NameKind, std::string_view)> format_name) {
  std::string text;
  std::size_t offset = 0;
  for (const auto& [location, literal] : list_object_literals(*parsed.node)) {
    const std::string name =
        catalog.resolve_bound_name(literal.kind, {literal.schema, literal.name}, bindings);
    if (!catalog.has_object(literal.kind, name)) continue;
    text.append(parsed.query.substr(offset, location - offset))
        .append(quote_literal(format_name(literal.kind, name).append(literal.suffix)));
    offset = location + measure_constant(parsed.query.substr(location));
  }
  return offset == 0 ? std::move(parsed)
                     : parse_query(text.append(parsed.query.substr(offset))).front();
}

ParsedStatement parse_bound_text(std::string_view text, const Catalog& catalog,
                                 const NameBindings& bindings) {
  return rewrite_object_literals(
      parse_query(text).front(), catalog, bindings,
      [&](NameKind, std::string_view name) { return catalog.format_qualified_name(name); });
}

}  // namespace interlock::sql
