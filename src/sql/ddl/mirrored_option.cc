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

}  // namespace

std::optional<bool> read_mirrored_option(NodeList options) {
  const PgQuery__DefElem* option = find_option(options, mirrored_option_name);
  if (option == nullptr) return std::nullopt;
  const std::string text = get_option_text(option->arg);
  if (text == "false" || text == "off" || text == "no" || text == "0") return false;
  if (text != "true" && text != "on" && text != "yes" && text != "1") {
    throw_error(error_code::invalid_parameter_value, "invalid value for boolean option \"{}\": {}",
                mirrored_option_name, text);
  }
  return true;
}

void alter_table_options(TableEditor& editor, const PgQuery__AlterTableCmd& command) {
  const NodeList options = get_items(*command.def);
  for (const Node* node : options) {
    const std::string_view name = node->def_elem->defname;
    if (name == "site_column") {
      editor.set_site_column(command.subtype == PG_QUERY__ALTER_TABLE_TYPE__AT_SetRelOptions
                                 ? read_site_column(*node->def_elem)
                                 : "");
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
