#include "sql/ddl/table_options.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>
#include <set>
#include <string_view>

namespace interlock::sql {
namespace {

// True for PostgreSQL's options that only tune its pages and their vacuuming.
bool is_storage_parameter(std::string_view name) {
  constexpr std::array names = {"fillfactor",           "log_autovacuum_min_duration",
                                "parallel_workers",     "toast_tuple_target",
                                "vacuum_index_cleanup", "vacuum_truncate"};
  return name.starts_with("autovacuum_") || std::ranges::count(names, name) != 0;
}

// Returns an empty string unless the value is a word, a string or an integer.
std::string get_option_text(const Node& argument) {
  switch (argument.node_case) {
    case PG_QUERY__NODE__NODE_TYPE_NAME:  // The grammar reports an unquoted word so.
      return get_option_text(*argument.type_name->names[0]);
    case PG_QUERY__NODE__NODE_INTEGER:
      return std::to_string(argument.integer->ival);
    case PG_QUERY__NODE__NODE_STRING:
      return argument.string->sval;
    default:
      return {};
  }
}

bool read_boolean_option(const PgQuery__DefElem& option) {
  if (option.arg == nullptr) return true;
  const std::string text = absl::AsciiStrToLower(get_option_text(*option.arg));
  if (text == "false" || text == "off" || text == "no" || text == "0") return false;
  if (text != "true" && text != "on" && text != "yes" && text != "1") {
    throw_error(error_code::invalid_parameter_value, "invalid value for boolean option \"{}\": {}",
                option.defname, text);
  }
  return true;
}

std::string read_site_column(const PgQuery__DefElem& option) {
  if (option.arg != nullptr && option.arg->node_case != PG_QUERY__NODE__NODE_INTEGER) {
    if (std::string name = get_option_text(*option.arg); !name.empty()) return name;
  }
  throw Error(error_code::invalid_parameter_value, "site_column must name one column");
}

}  // namespace

TableOptions read_table_options(SchemaContext& context, NodeList options, bool is_reset) {
  TableOptions result;
  std::set<std::string_view> seen_names;
  for (const Node* node : options) {
    const PgQuery__DefElem& option = *node->def_elem;
    const std::string_view name = option.defname;
    if (is_storage_parameter(name)) {
      report_no_effect(context, name);
      continue;
    }
    if (!seen_names.insert(name).second) {
      throw_error(error_code::invalid_parameter_value, "parameter \"{}\" specified more than once",
                  name);
    }
    if (name == "site_column") {
      result.site_column = is_reset ? std::string() : read_site_column(option);
    } else if (name == "mirrored") {
      result.is_mirrored = !is_reset && read_boolean_option(option);
    } else if (name == "replicated") {
      result.is_replicated = !is_reset && read_boolean_option(option);
    } else {
      throw_unsupported(fmt::format("the table option \"{}\"", name));
    }
  }
  return result;
}

void check_index_options(SchemaContext& context, NodeList options, const char* tablespace) {
  refuse_if(is_set(tablespace), "TABLESPACE for an index");
  for (const Node* node : options) {
    const std::string_view name = node->def_elem->defname;
    refuse_if(name != "fillfactor" && name != "deduplicate_items",
              fmt::format("the index option \"{}\"", name));
    report_no_effect(context, name);
  }
}

void report_no_effect(SchemaContext& context, std::string_view construct) {
  context.get_session().add_notice(
      fmt::format("{} has no effect: it tunes PostgreSQL's storage or planner", construct));
}

void apply_table_options(TableEditor& editor, const TableOptions& options) {
  if (options.is_replicated) editor.set_replicated(*options.is_replicated);
  if (options.site_column) editor.set_site_column(*options.site_column);
  if (options.is_mirrored) editor.get_table().is_mirrored = *options.is_mirrored;
}

void check_placement(const Table& table) {
  if (!table.is_replicated || (table.fixed_site != 0 && !table.is_mirrored)) return;
  const std::string_view other_option = table.is_mirrored ? "mirrored" : "site_column";
  Error error(error_code::invalid_table_definition,
              fmt::format("a replicated table cannot also have the option \"{}\"", other_option));
  error.hint = "One ALTER TABLE can RESET either option and SET the other.";
  throw error;
}

}  // namespace interlock::sql
