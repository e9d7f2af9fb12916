#include <fmt/format.h>

#include "pgwire/copy_format.h"
#include "sql/parse/nodes.h"
#include "sql/parse/option_text.h"
#include "sql/session/session_commands.h"
#include "sql/session/setting_definitions.h"
#include "sql/types/text_format.h"

namespace interlock::pgwire {
namespace {

char get_single_byte(std::string_view name, std::string_view value) {
  if (value.size() != 1 || value == "\n" || value == "\r") {
    throw_error(error_code::feature_not_supported,
                "COPY {} must be a single one-byte character other than a line ending", name);
  }
  return value[0];
}

CopyFormat parse_format(std::string_view name) {
  if (name == "text") return CopyFormat::text;
  if (name == "csv") return CopyFormat::csv;
  if (name == "binary") return CopyFormat::binary;
  throw_error(error_code::invalid_parameter_value, "COPY format \"{}\" not recognized", name);
}

std::string get_value_text(const PgQuery__DefElem& option) {
  return option.arg != nullptr ? sql::get_option_text(*option.arg) : "on";
}

void check_characters(const CopyOptions& options) {
  const bool is_csv = options.format == CopyFormat::csv;
  const std::string_view escape_characters = "\\.abcdefghijklmnopqrstuvwxyz0123456789";
  const bool is_ambiguous =
      options.null_text.find(options.delimiter) != std::string::npos ||
      options.null_text.find_first_of("\r\n") != std::string::npos ||
      (is_csv ? options.delimiter == options.quote ||
                    options.null_text.find(options.quote) != std::string::npos
              : escape_characters.find(options.delimiter) != std::string_view::npos);
  if (is_ambiguous) {
    throw Error(error_code::invalid_parameter_value,
                "the COPY delimiter, quote and NULL specification cannot be told apart");
  }
}

}  // namespace

CopyOptions parse_copy_options(const PgQuery__CopyStmt& statement) {
  if (*statement.filename != '\0' || statement.is_program) {
    Error error(error_code::feature_not_supported,
                "COPY with a file or program on the server is not supported");
    error.hint = "Use STDIN or STDOUT, or psql's \\copy.";
    throw error;
  }
  sql::refuse_if(statement.where_clause != nullptr, "COPY ... WHERE");

  const std::span nodes(statement.options, statement.n_options);
  CopyOptions options;
  for (const PgQuery__Node* node : nodes) {
    if (std::string_view(node->def_elem->defname) != "format") continue;
    options.format = parse_format(get_value_text(*node->def_elem));
  }
  const bool is_csv = options.format == CopyFormat::csv;
  const bool is_binary = options.format == CopyFormat::binary;
  if (is_csv) {
    options.delimiter = ',';
    options.null_text.clear();
  }
  std::optional<char> escape;
  for (const PgQuery__Node* node : nodes) {
    const std::string_view name = node->def_elem->defname;
    if (name == "format" || name == "freeze") continue;  // Rows have no visibility to freeze.
    if (name.starts_with("force_")) {
      sql::throw_unsupported(fmt::format("COPY option {}", name));
    }
    const std::string value = get_value_text(*node->def_elem);
    if (name == "delimiter" && !is_binary) {
      options.delimiter = get_single_byte(name, value);
    } else if (name == "null" && !is_binary) {
      options.null_text = value;
    } else if (name == "header" && !is_binary && sql::parse_boolean(value)) {
      options.has_header = *sql::parse_boolean(value);
    } else if (name == "quote" && is_csv) {
      options.quote = get_single_byte(name, value);
    } else if (name == "escape" && is_csv) {
      escape = get_single_byte(name, value);
    } else if (name != "encoding" ||
               !sql::find_setting_definition("client_encoding")->normalize(value)) {
      sql::throw_unsupported(fmt::format("COPY option {} \"{}\" in this format", name, value));
    }
  }
  options.escape = escape.value_or(options.quote);
  check_characters(options);
  return options;
}

}  // namespace interlock::pgwire
