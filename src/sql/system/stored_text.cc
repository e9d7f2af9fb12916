#include "sql/system/stored_text.h"

#include <absl/container/btree_set.h>
#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "sql/bind/bind_context.h"
#include "sql/parse/deparser.h"
#include "sql/parse/lexer.h"
#include "sql/parse/quoting.h"

namespace interlock::sql {
namespace {

// Replaces the names in one stored statement.
class NameRewriter {
 public:
  NameRewriter(const Catalog& catalog, const ParsedStatement& parsed, const NameBindings& bindings)
      : catalog_(catalog), text_(parsed.query), bindings_(bindings) {
    visit_messages(parsed.node->base, [&](const ProtobufCMessage& message) {
      if (message.descriptor == &pg_query__a__star__descriptor) uses_all_columns_ = true;
      if (message.descriptor == &pg_query__node__descriptor)
        visit_node(reinterpret_cast<const Node&>(message));
    });
    visit_messages(parsed.node->base, [&](const ProtobufCMessage& message) {
      if (message.descriptor == &pg_query__range_var__descriptor)
        replace_relation(reinterpret_cast<const PgQuery__RangeVar&>(message));
      if (message.descriptor == &pg_query__type_name__descriptor) {
        const auto& type = reinterpret_cast<const PgQuery__TypeName&>(message);
        replace_object(NameKind::type, {type.names, type.n_names}, type.location, bindings.types);
      }
      if (message.descriptor == &pg_query__func_call__descriptor) {
        const auto& call = reinterpret_cast<const PgQuery__FuncCall&>(message);
        replace_object(NameKind::routine, {call.funcname, call.n_funcname}, call.location,
                       bindings.routines);
      }
    });
  }

  // `part` points into the statement.
  std::string rewrite_text(std::string_view part) const {
    std::string result;
    for (const auto& [location, replacement] : replacements_) {
      if (text_.begin() + location < part.begin() || text_.begin() + location >= part.end())
        continue;
      Lexer lexer(text_.substr(location));
      Token last = lexer.read_token();
      while (lexer.read_token().is_symbol('.')) last = lexer.read_token();
      result.append(part.begin(), text_.begin() + location).append(replacement);
      part = {last.text.end(), part.end()};
    }
    return result.append(part);
  }

 private:
  void visit_node(const Node& node) {
    if (node.node_case == PG_QUERY__NODE__NODE_RANGE_VAR) from_items_.insert(node.range_var);
    if (node.node_case == PG_QUERY__NODE__NODE_JOIN_EXPR)
      uses_all_columns_ |= node.join_expr->is_natural != 0;
  }

  void replace_object(NameKind kind, NodeList names, int location,
                      const absl::btree_set<std::string>& used_names) {
    if (names.size() != 1 || location < 0) return;
    const std::string name =
        catalog_.resolve_name(kind, get_qualified_name(names), bindings_.search_path);
    if (used_names.contains(name)) replacements_[location] = catalog_.format_name(kind, name);
  }

  void replace_relation(const PgQuery__RangeVar& relation) {
    const auto binding = bindings_.relations.find(get_binding_key(relation, bindings_.search_path));
    if (binding == bindings_.relations.end() || relation.location < 0) return;
    const auto& [name, columns] = binding->second;
    std::string text = catalog_.format_name(NameKind::relation, name);
    bool needs_alias = catalog_.split_name(name).name != relation.relname;
    // A subquery restores the columns that the table had.
    if (const auto table = catalog_.find_table(name); table && from_items_.contains(&relation)) {
      bool has_changed =
          uses_all_columns_ &&
          std::ranges::count(table->columns, false, &Column::is_hidden) != std::ssize(columns);
      std::vector<std::string> items;
      for (const auto& [position, old_name] : columns) {
        has_changed |= table->columns[position].name != old_name;
        items.push_back(fmt::format("{} AS {}", quote_identifier(table->columns[position].name),
                                    quote_identifier(old_name)));
      }
      if (has_changed) text = fmt::format("(SELECT {} FROM {})", fmt::join(items, ", "), text);
      needs_alias |= has_changed;
    }
    if (needs_alias && relation.alias == nullptr)
      text += " AS " + quote_identifier(relation.relname);
    replacements_[relation.location] = std::move(text);
  }

  const Catalog& catalog_;
  std::string_view text_;
  const NameBindings& bindings_;
  bool uses_all_columns_ = false;
  std::set<const PgQuery__RangeVar*> from_items_;  // The others are targets of writes.
  std::map<int, std::string> replacements_;        // By location.
};

RoutineDescription::Parameter describe_type(const CatalogSnapshot& snapshot,
                                            const PgQuery__TypeName& type) {
  if (const std::uint32_t oid = snapshot.get_type_oid(type))
    return {.type_oid = oid, .type_text = snapshot.format_type_name(oid)};
  // The row of a table.
  const Catalog& catalog = snapshot.get_catalog();
  const std::string name = catalog.resolve_name(
      NameKind::relation,
      get_qualified_name(
          NodeList(type.names, type.n_names).first(std::min<std::size_t>(type.n_names, 2))));
  return {.type_oid = pseudo_types[0].oid,
          .type_text = catalog.format_name(NameKind::relation, name)};
}

char get_mode(PgQuery__FunctionParameterMode mode) {
  if (mode == PG_QUERY__FUNCTION_PARAMETER_MODE__FUNC_PARAM_OUT) return 'o';
  if (mode == PG_QUERY__FUNCTION_PARAMETER_MODE__FUNC_PARAM_INOUT) return 'b';
  return mode == PG_QUERY__FUNCTION_PARAMETER_MODE__FUNC_PARAM_TABLE ? 't' : 'i';
}

}  // namespace

std::string format_view_query(const CatalogSnapshot& snapshot, const View& view) {
  const ParsedStatement parsed = parse_query(view.definition).front();
  const std::string_view clause = find_clause(parsed.query, {"as"}).substr(2);
  std::string query = NameRewriter(snapshot.get_catalog(), parsed, view.bindings)
                          .rewrite_text({Lexer(clause).read_token().text.begin(), clause.end()});
  if (parsed.node->view_stmt->n_aliases != 0) {
    std::vector<std::string> names(view.columns.size());
    std::ranges::transform(view.columns, names.begin(), quote_identifier, &ViewColumn::name);
    const std::string name = quote_identifier(parsed.node->view_stmt->view->relname);
    query = find_clause({parsed.query.begin(), clause.begin()}, {"recursive"}).empty()
                ? fmt::format("SELECT * FROM ({}) {} ({})", query, name, fmt::join(names, ", "))
                : fmt::format("WITH RECURSIVE {1} ({2}) AS ({0}) SELECT * FROM {1}", query, name,
                              fmt::join(names, ", "));
  }
  return fmt::format(" {};", query);
}

RoutineDescription::RoutineDescription(const CatalogSnapshot& snapshot, const Routine& routine)
    : qualified_name(snapshot.get_catalog().format_qualified_name(routine.name)),
      is_procedure(routine.is_procedure) {
  const ParsedStatement parsed = parse_query(routine.definition).front();
  const PgQuery__CreateFunctionStmt& node = *parsed.node->create_function_stmt;
  for (const Node* option : NodeList(node.options, node.n_options)) {
    const std::string_view name = option->def_elem->defname;
    const Node& argument = *option->def_elem->arg;
    if (name == "language") language = absl::AsciiStrToLower(argument.string->sval);
    if (name == "volatility") volatility = get_string(argument).front();
    if (name == "as") source = get_string(*get_items(argument).front());
    if (name == "strict") is_strict = argument.boolean->boolval != 0;
    if (name == "security") is_security_definer = argument.boolean->boolval != 0;
  }
  if (node.sql_body != nullptr) {
    const NameBindings bindings = routine.bindings.value_or(NameBindings());
    sql_body = NameRewriter(snapshot.get_catalog(), parsed, bindings)
                   .rewrite_text(find_clause(parsed.query, {"begin", "return"}));
  }

  std::vector<Parameter> outputs;
  std::vector<std::string> table_columns;
  for (const Node* item : NodeList(node.parameters, node.n_parameters)) {
    const PgQuery__FunctionParameter& declared = *item->function_parameter;
    Parameter& parameter = parameters.emplace_back(describe_type(snapshot, *declared.arg_type));
    parameter.name = declared.name;
    parameter.mode = get_mode(declared.mode);
    if (declared.defexpr != nullptr) parameter.default_text = deparse_expression(*declared.defexpr);
    if (parameter.mode != 'i') outputs.push_back(parameter);
    if (parameter.mode == 't')
      table_columns.push_back(quote_identifier(parameter.name) + ' ' + parameter.type_text);
  }
  const PseudoType& pseudo_type = pseudo_types[outputs.empty() ? 1 : 0];
  Parameter result{.type_oid = pseudo_type.oid, .type_text = std::string(pseudo_type.name)};
  if (outputs.size() == 1 && !is_procedure) result = outputs.front();
  if (node.return_type != nullptr) result = describe_type(snapshot, *node.return_type);
  result_oid = result.type_oid;
  returns_set = node.return_type != nullptr && node.return_type->setof != 0;
  if (!is_procedure) result_text = (returns_set ? "SETOF " : "") + result.type_text;
  if (!table_columns.empty())
    result_text = fmt::format("TABLE({})", fmt::join(table_columns, ", "));
}

std::string RoutineDescription::format_arguments(bool has_defaults) const {
  std::vector<std::string> texts;
  for (const Parameter& parameter : parameters) {
    if (parameter.mode == 't') continue;
    std::string& text = texts.emplace_back(is_procedure ? "IN " : "");
    if (parameter.mode != 'i') text = parameter.mode == 'o' ? "OUT " : "INOUT ";
    if (!parameter.name.empty()) text += quote_identifier(parameter.name) + ' ';
    text += parameter.type_text;
    if (has_defaults && !parameter.default_text.empty())
      text += " DEFAULT " + parameter.default_text;
  }
  return fmt::to_string(fmt::join(texts, ", "));
}

std::string RoutineDescription::format_definition() const {
  std::string text =
      fmt::format("CREATE OR REPLACE {} {}({})\n", is_procedure ? "PROCEDURE" : "FUNCTION",
                  qualified_name, format_arguments(true));
  if (!is_procedure) text += fmt::format(" RETURNS {}\n", result_text);
  text += fmt::format(" LANGUAGE {}\n", language);
  if (volatility != 'v') text += volatility == 's' ? " STABLE" : " IMMUTABLE";
  if (is_strict) text += " STRICT";
  if (is_security_definer) text += " SECURITY DEFINER";
  if (!text.ends_with('\n')) text += '\n';
  if (!sql_body.empty()) return text + sql_body + '\n';
  std::string delimiter = is_procedure ? "$procedure" : "$function";
  while (source.find(delimiter) != std::string::npos) delimiter += 'x';
  return fmt::format("{0}AS {1}${2}{1}$\n", text, delimiter, source);
}

}  // namespace interlock::sql
