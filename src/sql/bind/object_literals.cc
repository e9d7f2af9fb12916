#include "sql/bind/object_literals.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>
#include <map>
#include <optional>
#include <ranges>
#include <tuple>
#include <utility>
#include <vector>

#include "base/error.h"
#include "sql/catalog/overloads.h"
#include "sql/catalog/role_privileges.h"
#include "sql/catalog/temporary_objects.h"
#include "sql/parse/lexer.h"
#include "sql/parse/quoting.h"
#include "sql/types/text_format.h"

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
  std::string suffix;  // The parameter types of a routine, or the brackets of an array type.
};

// The literals of one string constant: one, or one for each element of `array` that has one.
struct ObjectConstant {
  std::optional<Array> array;
  std::map<std::size_t, ObjectLiteral> literals;  // By the index of the element.
};

struct NameOperand {
  const Node* node = nullptr;
  NameKind kind = NameKind::relation;
  bool is_array = false;
};

// Returns the operand of `node` that names objects, if it has one.
NameOperand find_name_operand(const Node& node) {
  if (node.node_case == PG_QUERY__NODE__NODE_FUNC_CALL && node.func_call->n_args != 0) {
    const auto [schema, name] =
        get_qualified_name({node.func_call->funcname, node.func_call->n_funcname});
    if ((schema.empty() || is_system_schema(schema)) &&
        (takes_relation_name(name) || name == "regclass"))
      return {node.func_call->args[0]};
  } else if (node.node_case == PG_QUERY__NODE__NODE_TYPE_CAST) {
    const PgQuery__TypeName& type = *node.type_cast->type_name;
    const std::string_view name = get_string(*type.names[type.n_names - 1]);
    const bool is_array = type.n_array_bounds != 0;
    if (name == "regclass") return {node.type_cast->arg, NameKind::relation, is_array};
    if (name == "regtype") return {node.type_cast->arg, NameKind::type, is_array};
    if (name == "regproc" || name == "regprocedure")
      return {node.type_cast->arg, NameKind::routine, is_array};
  }
  return {};
}

NameKind get_name_kind(Type type) {
  if (type.id == TypeId::regclass) return NameKind::relation;
  return type.id == TypeId::regtype ? NameKind::type : NameKind::routine;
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

void add_constants(NameOperand operand, std::map<int, ObjectConstant>& constants) {
  const Node* node = operand.node;
  if (node == nullptr) return;
  if (operand.is_array && node->node_case == PG_QUERY__NODE__NODE_A_ARRAY_EXPR) {
    for (const Node* element :
         NodeList(node->a_array_expr->elements, node->a_array_expr->n_elements))
      add_constants({element, operand.kind, element->node_case == node->node_case}, constants);
  }
  if (node->node_case != PG_QUERY__NODE__NODE_A_CONST ||
      node->a_const->val_case != PG_QUERY__A__CONST__VAL_SVAL)
    return;
  ObjectConstant& constant = constants[node->a_const->location];
  Row texts = {Value(std::string(node->a_const->sval->sval))};
  if (operand.is_array) {
    try {
      constant.array = parse_text(texts[0].get_string(), TypeId::text_array, {}).get_array();
    } catch (const Error&) {
      return;  // Its evaluation reports that.
    }
    texts = constant.array->elements;
  }
  for (std::size_t index = 0; index < texts.size(); ++index) {
    if (texts[index].is_null()) continue;
    if (std::optional<ObjectLiteral> literal =
            parse_literal(operand.kind, texts[index].get_string()))
      constant.literals[index] = std::move(*literal);
  }
}

// The keys are the constants' locations.
std::map<int, ObjectConstant> list_object_constants(const Node& root) {
  std::map<int, ObjectConstant> constants;
  visit_messages(root.base, [&](const ProtobufCMessage& message) {
    if (message.descriptor == &pg_query__node__descriptor)
      add_constants(find_name_operand(reinterpret_cast<const Node&>(message)), constants);
  });
  return constants;
}

std::vector<ObjectLiteral> list_object_literals(const Node& root) {
  std::vector<ObjectLiteral> literals;
  for (auto& [location, constant] : list_object_constants(root)) {
    for (auto& [index, literal] : constant.literals) literals.push_back(std::move(literal));
  }
  return literals;
}

}  // namespace

bool takes_relation_name(std::string_view name) {
  return std::ranges::count(relation_functions, name) != 0;
}

bool is_name_lookup(const SessionFunction& function) {
  const Type type = function.result_type;
  return (type.is_array() ? type.get_element() : type).is_object_reference() &&
         (function.name.starts_with("reg") || function.name.starts_with("to_reg"));
}

std::vector<std::string> list_named_schemas(const SessionFunction& function,
                                            const Value& argument) {
  const bool is_array = function.result_type.is_array();
  const TypeId type = (is_array ? function.result_type.get_element() : function.result_type).id;
  const NameKind kind = type == TypeId::regclass ? NameKind::relation : NameKind::routine;
  std::vector<std::string> schemas;
  for (const Value& text : is_array ? argument.get_array().elements : Row{argument}) {
    if (text.is_null()) continue;
    if (const auto literal = parse_literal(kind, text.get_string());
        literal && !literal->schema.empty())
      schemas.push_back(literal->schema);
  }
  return schemas;
}

void record_object_literals(const Node& node, const Catalog& catalog, NameBindings& bindings,
                            bool is_new, bool is_definer) {
  for (const ObjectLiteral& literal : list_object_literals(node)) {
    const QualifiedName name{literal.schema, literal.name};
    const SearchPath& path = bindings.search_path;
    const bool is_unbound = is_new && literal.kind == NameKind::relation &&
                            !bindings.relations.contains(get_binding_key(name, path));
    std::string stored_name =
        is_unbound
            ? catalog.resolve_name(literal.kind, name, is_definer ? make_definer_path(path) : path)
            : catalog.resolve_bound_name(literal.kind, name, bindings);
    if (catalog.has_object(literal.kind, stored_name)) {
      if (literal.kind == NameKind::relation) {
        bindings.relations[get_binding_key(name, bindings.search_path)].current_name =
            std::move(stored_name);
      } else if (literal.kind == NameKind::type) {
        bindings.types.insert(std::move(stored_name));
      } else {
        // The literal is resolved again when it is evaluated, so it depends on each overload.
        for (const auto& routine : list_overloads(catalog, stored_name))
          bindings.routines.insert(routine->name);
      }
      continue;
    }
    const bool is_system_name = is_system_schema(name.schema) || name.name.starts_with("pg_") ||
                                name.name.starts_with("interlock_");
    // A dump of release 0.3.0 has unqualified literals under an empty path, and must stay
    // restorable.
    if (is_new && literal.kind == NameKind::relation && !is_system_name &&
        !bindings.search_path.empty())
      throw_error(error_code::undefined_table, "relation \"{}\" does not exist", stored_name);
  }
}

void use_object_literal(const BindContext& context, Type type, Expression& literal) {
  if (type.id != TypeId::regclass && type.id != TypeId::regtype && type.id != TypeId::regproc &&
      type.id != TypeId::regprocedure)
    return;  // No definition depends on a role or a schema that it names.
  if (context.text_references != nullptr)
    context.text_references->object_literals[static_cast<int>(literal.index)] = type;
  if (context.stored_bindings == nullptr) return;
  // Release 0.4.0 stored text without add_object_casts(). It keeps its own search path.
  const std::optional<ObjectLiteral> parsed =
      parse_literal(get_name_kind(type), literal.value.get_string());
  if (!parsed || !parsed->schema.empty()) return;
  const Catalog& catalog = context.catalog;
  const std::string name =
      catalog.resolve_bound_name(parsed->kind, {"", parsed->name}, *context.stored_bindings);
  if (catalog.has_object(parsed->kind, name))
    literal.value = Value(catalog.format_qualified_name(name) + parsed->suffix);
}

std::string add_object_casts(const BindContext& context, const std::string& role, std::string text,
                             ReferenceCollector collect_text_references) {
  const auto is_lookup = [](const auto& entry) { return entry.second.starts_with("reg"); };
  if (std::ranges::none_of(context.shared->subquery_texts, is_lookup)) return text;
  const ParsedStatement parsed = parse_query(text).front();
  BindBudget budget;
  const TextReferences references =
      collect_text_references({context.catalog, context.system_objects, budget}, *parsed.node);
  const std::map<int, ObjectConstant> known = list_object_constants(*parsed.node);
  for (const auto& [location, type] : std::views::reverse(references.object_literals)) {
    if (known.contains(location)) continue;
    const std::string_view constant =
        parsed.query.substr(location, measure_constant(parsed.query.substr(location)));
    const auto literal =
        parse_literal(get_name_kind(type), parse_stored_text(constant).node->a_const->sval->sval);
    if (literal && !literal->schema.empty()) {
      RolePrivileges(context.catalog, role)
          .check_schema_usage(
              context.catalog.resolve_name(literal->kind, {literal->schema, literal->name}));
    }
    const std::size_t end = location + constant.size();
    const bool precedes_word = end < text.size() && absl::ascii_isalpha(text[end]);
    text.insert(end, fmt::format("::{}{}", format_type(type), precedes_word ? " " : ""));
  }
  return text;
}

ParsedStatement rewrite_object_literals(
    ParsedStatement parsed, const Catalog& catalog, const NameBindings& bindings,
    absl::FunctionRef<std::string(NameKind, std::string_view)> format_name) {
  std::string text;
  std::size_t offset = 0;
  for (auto& [location, constant] : list_object_constants(*parsed.node)) {
    std::string replacement;
    for (const auto& [index, literal] : constant.literals) {
      const std::string name =
          catalog.resolve_bound_name(literal.kind, {literal.schema, literal.name}, bindings);
      if (!catalog.has_object(literal.kind, name)) continue;
      replacement = format_name(literal.kind, name) + literal.suffix;
      if (constant.array) constant.array->elements[index] = Value(replacement);
    }
    if (replacement.empty()) continue;
    if (constant.array)
      replacement = format_text(Value(std::move(*constant.array)), TypeId::text_array, {});
    text.append(parsed.query.substr(offset, location - offset)).append(quote_literal(replacement));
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
