#include "sql/catalog/first_version.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "base/error.h"
#include "sql/expression/builtin_function.h"

namespace interlock::sql {
namespace {

using enum TypeId;

constexpr std::array known_types = {boolean,          smallint,    integer,  bigint,    numeric,
                                    double_precision, text,        varchar,  character, date,
                                    timestamp,        timestamptz, interval, uuid,      unknown};

// Each name is between spaces.
constexpr std::string_view known_function_names =
    " !~~ !~~* # % & * + - / << >> ^ abs btrim ceil ceiling char_length character_length"
    " clock_timestamp current_date date_part date_trunc exp extract floor gen_random_uuid"
    " greatest isfinite least left length like_escape ln localtimestamp log log10 lower lpad"
    " ltrim make_date mod now nullif octet_length pi position pow power random repeat replace"
    " reverse right round rpad rtrim sign split_part sqrt starts_with statement_timestamp"
    " strpos substr substring timezone to_timestamp transaction_timestamp trunc upper | || ~"
    " ~~ ~~* interlock_generate_row_id ";

// The overloads of those names that version 1 lacks, although it has their types.
constexpr auto later_signatures = std::to_array<std::string_view>(
    {"^(numeric,numeric)", "pow(numeric,numeric)", "power(numeric,numeric)", "sqrt(numeric)",
     "exp(numeric)", "ln(numeric)", "log(numeric)", "log10(numeric)", "log(numeric,numeric)",
     "~(text,text)", "substring(text,text)", "to_timestamp(text,text)", "isfinite(interval)"});

[[noreturn]] void throw_not_active(std::string_view construct) {
  throw_error(error_code::feature_not_supported,
              "{} in a definition is not supported while a node runs version 0.2", construct);
}

void check_type(Type type) {
  const bool has_negative_scale = type.id == numeric && type.has_modifier() && type.get_scale() < 0;
  if (std::ranges::count(known_types, type.id) == 0 || has_negative_scale)
    throw_not_active(fmt::format("type {}", format_type(type)));
}

void check_expression(const Expression& expression) {
  visit_nodes(expression, [](const Expression& node) {
    check_type(node.type);
    const bool is_numeric = node.value.get_kind() == ValueKind::numeric;
    if (node.value.get_padding() != 0 || (is_numeric && !node.value.get_numeric().is_finite())) {
      throw_not_active("a padded char or a numeric that is not finite");
    }
    if (node.function == nullptr) return;
    const std::string signature = node.function->get_signature();
    if (known_function_names.find(fmt::format(" {} ", node.function->name)) ==
            std::string_view::npos ||
        std::ranges::count(later_signatures, signature) != 0) {
      throw_not_active(fmt::format("function {}", signature));
    }
  });
}

}  // namespace

void check_readable_at_first_version(const Catalog& catalog) {
  for (const auto& [name, table] : catalog.get_tables()) {
    for (const Column& column : table->columns) {
      check_type(column.type);
      if (column.default_value) check_expression(*column.default_value);
    }
    for (const CheckConstraint& check : table->checks) check_expression(check.condition);
  }
  for (const auto& [name, routine] : catalog.get_routines()) {
    for (const RoutineParameter& parameter : routine->parameters) check_type(parameter.type);
  }
}

}  // namespace interlock::sql
