#include "sql/ddl/mirrored_option.h"

#include <absl/strings/ascii.h>

#include <string>

#include "sql/ddl/sequence_options.h"

namespace interlock::sql {
namespace {

std::string get_option_text(const Node* argument) {
  if (argument == nullptr) return "true";
  // The grammar reports an unquoted word as a type name.
  if (argument->node_case == PG_QUERY__NODE__NODE_TYPE_NAME)
    argument = argument->type_name->names[0];
  if (argument->node_case == PG_QUERY__NODE__NODE_INTEGER) {
    return std::to_string(argument->integer->ival);
  }
  return argument->node_case == PG_QUERY__NODE__NODE_STRING
             ? absl::AsciiStrToLower(argument->string->sval)
             : std::string();
}

std::optional<bool> read_boolean_option(NodeList options, std::string_view name) {
  const PgQuery__DefElem* option = find_option(options, name);
  if (option == nullptr) return std::nullopt;
  const std::string text = get_option_text(option->arg);
  if (text == "false" || text == "off" || text == "no" || text == "0") return false;
  if (text != "true" && text != "on" && text != "yes" && text != "1") {
    throw_error(error_code::invalid_parameter_value, "invalid value for boolean option \"{}\": {}",
                name, text);
  }
  return true;
}

// For a replicated table.
void refuse_other_placements(NodeList options) {
  const bool is_mirrored = read_boolean_option(options, mirrored_option_name).value_or(false);
  if (!is_mirrored && find_option(options, "site_column") == nullptr) return;
  throw_error(error_code::invalid_table_definition,
              "a replicated table cannot also have the option \"{}\"",
              is_mirrored ? mirrored_option_name : "site_column");
}

}  // namespace

std::optional<bool> read_mirrored_option(NodeList options) {
  return read_boolean_option(options, mirrored_option_name);
}

void apply_replicated_option(NodeList options, Table& table) {
  table.is_replicated = read_boolean_option(options, replicated_option_name).value_or(false);
  if (table.is_replicated) refuse_other_placements(options);
}

void alter_table_options(TableEditor& editor, const PgQuery__AlterTableCmd& command) {
  const NodeList options = get_items(*command.def);
  if (editor.get_table().is_replicated &&
      command.subtype == PG_QUERY__ALTER_TABLE_TYPE__AT_SetRelOptions)
    refuse_other_placements(options);
  for (const Node* node : options) {
    const std::string_view name = node->def_elem->defname;
    if (name == "site_column") {
      editor.set_site_column(command.subtype == PG_QUERY__ALTER_TABLE_TYPE__AT_SetRelOptions
                                 ? read_site_column(*node->def_elem)
                                 : "");
      continue;
    }
    if (name == expiry_option_name) {
      editor.get_table().expiry.reset();
      if (command.subtype == PG_QUERY__ALTER_TABLE_TYPE__AT_SetRelOptions)
        editor.set_expiry(*node->def_elem);
      continue;
    }
    refuse_if(name != mirrored_option_name, fmt::format("changing the table option \"{}\"", name));
  }
  if (find_option(options, mirrored_option_name) == nullptr) return;
  editor.get_table().is_mirrored =
      command.subtype == PG_QUERY__ALTER_TABLE_TYPE__AT_SetRelOptions &&
      read_mirrored_option(options).value_or(false);
}

std::string read_site_column(const PgQuery__DefElem& option) {
  const Node* argument = option.arg;
  // The grammar reports an unquoted value as a type name.
  if (argument != nullptr && argument->node_case == PG_QUERY__NODE__NODE_TYPE_NAME)
    argument = argument->type_name->names[0];
  if (argument == nullptr || argument->node_case != PG_QUERY__NODE__NODE_STRING ||
      !is_set(argument->string->sval)) {
    throw_error(error_code::invalid_parameter_value, "site_column must name one column");
  }
  return argument->string->sval;
}

}  // namespace interlock::sql
