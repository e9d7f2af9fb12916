#include "sql/system/stored_text.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "sql/bind/bind_context.h"
#include "sql/bind/binder_versions.h"
#include "sql/bind/expression_binder.h"
#include "sql/bind/inferred_bindings.h"
#include "sql/bind/object_literals.h"
#include "sql/bind/routine_binder.h"
#include "sql/bind/view_binder.h"
#include "sql/catalog/expression_text.h"
#include "sql/parse/deparser.h"
#include "sql/parse/lexer.h"
#include "sql/parse/quoting.h"
#include "sql/system/name_rewriter.h"

namespace interlock::sql {
namespace {

// Parses stored text, after the edits that change its tree.
ParsedStatement parse_for_display(const Catalog& catalog, std::string_view text,
                                  const NameBindings& bindings) {
  return expand_table_commands(rewrite_object_literals(
      parse_query(text).front(), catalog, bindings,
      [&](NameKind kind, std::string_view name) { return catalog.format_name(kind, name); }));
}

// `text` is an expression without columns, whose value is assigned to `type`.
std::string format_stored_expression(const CatalogSnapshot& snapshot, const std::string& text,
                                     const NameBindings& bindings, Type type) {
  const std::string prefix = "SELECT ";
  const ParsedStatement parsed = parse_for_display(snapshot.get_catalog(), prefix + text, bindings);
  BindBudget budget;
  const TextReferences references =
      collect_references(snapshot.make_bind_context(budget), bindings, [&](BindContext& context) {
        const Scope scope;
        ExpressionBinder binder(context, scope, {"DEFAULT", true});
        binder.cast_expression(
            binder.bind_expression(*parsed.node->select_stmt->target_list[0]->res_target->val),
            type, CastContext::assignment);
      });
  return rewrite_names(snapshot.get_catalog(), parsed, bindings, references,
                       parsed.query.substr(prefix.size()));
}

// `type` is what `declared` was bound to, or the base type if that is a domain.
RoutineDescription::Parameter describe_type(const CatalogSnapshot& snapshot,
                                            const BindContext& header,
                                            const PgQuery__TypeName& declared, Type type,
                                            const std::shared_ptr<const UserType>& domain) {
  const std::shared_ptr<const UserType> user_type =
      domain != nullptr ? domain : header.find_user_type(declared);
  const std::uint32_t oid = user_type != nullptr && user_type->is_domain
                                ? snapshot.get_oid(NameKind::type, user_type->name)
                                : type.get_oid();
  return {.type_oid = oid, .type_text = snapshot.format_type_name(oid)};
}

// For a pseudo-type, or for a type of a routine whose signature is invalid.
RoutineDescription::Parameter describe_type_name(const CatalogSnapshot& snapshot,
                                                 const PgQuery__TypeName& type) {
  if (const std::uint32_t oid = snapshot.get_type_oid(type))
    return {.type_oid = oid, .type_text = snapshot.format_type_name(oid)};
  return {.type_oid = pseudo_types[0].oid,
          .type_text = quote_identifier(get_string(*type.names[type.n_names - 1]))};
}

// Release 0.3.0 could drop an object that a signature names. The result is then nullopt.
std::optional<Signature> find_signature(const BindContext& header, const Routine& routine,
                                        const PgQuery__CreateFunctionStmt& node) {
  try {
    return bind_signature(header, node, &routine);
  } catch (const Error&) {
    return std::nullopt;
  }
}

char get_mode(PgQuery__FunctionParameterMode mode) {
  if (mode == PG_QUERY__FUNCTION_PARAMETER_MODE__FUNC_PARAM_OUT) return 'o';
  if (mode == PG_QUERY__FUNCTION_PARAMETER_MODE__FUNC_PARAM_INOUT) return 'b';
  return mode == PG_QUERY__FUNCTION_PARAMETER_MODE__FUNC_PARAM_TABLE ? 't' : 'i';
}

}  // namespace

std::string format_view_query(const CatalogSnapshot& snapshot, const View& view) {
  const ParsedStatement parsed =
      parse_for_display(snapshot.get_catalog(), view.definition, view.bindings);
  const std::string_view clause = find_clause(parsed.query, {"as"}).substr(2);
  BindBudget budget;
  const TextReferences references =
      collect_view_references(snapshot.make_bind_context(budget), view, *parsed.node->view_stmt);
  std::string query = rewrite_names(snapshot.get_catalog(), parsed, view.bindings, references,
                                    {Lexer(clause).read_token().text.begin(), clause.end()});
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

std::string format_column_default(const CatalogSnapshot& snapshot, const Table& table,
                                  const Column& column, bool is_pretty, bool has_iso_intervals) {
  const Catalog& catalog = snapshot.get_catalog();
  if (!column.has_text_default())
    return format_default(catalog, table, column, is_pretty, has_iso_intervals);
  const ParsedStatement parsed = parse_stored_text(column.default_text);
  if (parsed.node->node_case == PG_QUERY__NODE__NODE_SQLVALUE_FUNCTION)
    return absl::AsciiStrToUpper(column.default_text);
  std::string text = format_stored_expression(
      snapshot, column.default_text,
      infer_default_bindings(catalog, column).value_or(NameBindings{.search_path = {}}),
      column.type);
  // DEFAULT takes only some operators without parentheses.
  return is_atomic_expression(*parsed.node) ? text : fmt::format("({})", text);
}

RoutineDescription::RoutineDescription(const CatalogSnapshot& snapshot, const Routine& stored)
    : qualified_name(snapshot.get_catalog().format_qualified_name(stored.name)),
      is_procedure(stored.is_procedure) {
  BindBudget inference_budget;
  const Routine routine =
      infer_routine_bindings(snapshot.make_bind_context(inference_budget), stored);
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
  const Catalog& catalog = snapshot.get_catalog();
  BindBudget budget;
  const BindContext context = snapshot.make_bind_context(budget);
  if (node.sql_body != nullptr) {
    const NameBindings bindings = routine.bindings.value_or(NameBindings());
    const ParsedStatement body = parse_for_display(catalog, routine.definition, bindings);
    TextReferences references =
        collect_body_references(context, routine, *body.node->create_function_stmt);
    sql_body = rewrite_names(catalog, body, bindings, references,
                             find_clause(body.query, {"begin", "return"}));
    required_keys = std::move(references.required_keys);
  }

  const NameBindings header_bindings =
      get_header_bindings(catalog, routine, catalog.get_search_path());
  if (header_bindings.binder_version == BinderVersion::v0)
    source =
        add_version_0_casts(source, language == "plpgsql", catalog, header_bindings.search_path);
  const BindContext header = context.make_nested("routine header", &header_bindings);
  const std::optional<Signature> signature = find_signature(header, routine, node);
  if (signature) {
    search_path = signature->search_path;
    row_relation = signature->row_relation;
  }
  std::size_t input_count = 0;
  std::vector<Parameter> outputs;
  std::vector<std::string> table_columns;
  for (const Node* item : NodeList(node.parameters, node.n_parameters)) {
    const PgQuery__FunctionParameter& declared = *item->function_parameter;
    const char mode = get_mode(declared.mode);
    std::optional<Type> type;
    std::shared_ptr<const UserType> domain;
    if (mode == 'i' || mode == 'b') {
      if (signature) domain = signature->parameter_domains.at(input_count);
      type = routine.parameters.at(input_count++).type;
    } else if (signature) {
      type = signature->results.at(outputs.size()).type;
      domain = signature->result_domains.at(outputs.size());
    }
    Parameter& parameter = parameters.emplace_back(
        type ? describe_type(snapshot, header, *declared.arg_type, *type, domain)
             : describe_type_name(snapshot, *declared.arg_type));
    parameter.name = declared.name;
    parameter.mode = mode;
    if (declared.defexpr != nullptr && type)
      parameter.default_text = format_stored_expression(
          snapshot, deparse_expression(*declared.defexpr), header_bindings, *type);
    if (parameter.mode != 'i') outputs.push_back(parameter);
    if (parameter.mode == 't')
      table_columns.push_back(quote_identifier(parameter.name) + ' ' + parameter.type_text);
  }
  const PseudoType& pseudo_type = pseudo_types[outputs.empty() ? 1 : 0];
  Parameter result{.type_oid = pseudo_type.oid, .type_text = std::string(pseudo_type.name)};
  if (outputs.size() == 1 && !is_procedure) result = outputs.front();
  if (!row_relation.empty()) {
    result = {.type_oid = pseudo_types[0].oid,
              .type_text = catalog.format_name(NameKind::relation, row_relation)};
  } else if (node.return_type != nullptr && outputs.empty()) {
    result = signature && !signature->results.empty()
                 ? describe_type(snapshot, header, *node.return_type,
                                 signature->results.front().type, signature->result_domains.front())
                 : describe_type_name(snapshot, *node.return_type);
  }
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
  if (search_path)
    text += fmt::format(" SET search_path TO {}\n", *search_path == R"("")" ? "''" : *search_path);
  if (!sql_body.empty()) return text + sql_body + '\n';
  std::string delimiter = is_procedure ? "$procedure" : "$function";
  while (source.find(delimiter) != std::string::npos) delimiter += 'x';
  return fmt::format("{0}AS {1}${2}{1}$\n", text, delimiter, source);
}

}  // namespace interlock::sql
