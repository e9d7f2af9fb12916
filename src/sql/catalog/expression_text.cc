#include "sql/catalog/expression_text.h"

#include <absl/functional/function_ref.h>
#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <array>
#include <cstdint>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "sql/catalog/extensions.h"
#include "sql/expression/builtin_function.h"
#include "sql/expression/expression_builder.h"
#include "sql/parse/lexer.h"
#include "sql/parse/quoting.h"
#include "sql/types/cast.h"
#include "sql/types/enum_type.h"
#include "sql/types/text_format.h"

namespace interlock::sql {
namespace {

enum class Precedence {
  lowest,
  disjunction,
  conjunction,
  negation,
  test,
  comparison,
  other,
  sum,
  product,
  operand
};

std::string quote_constant(std::string_view text) {
  std::string quoted = "'";
  for (const char character : text) quoted.append(character == '\'' ? 2 : 1, character);
  return quoted + "'";
}

bool is_number_literal(std::string_view text) {
  return !text.empty() && text.find_first_not_of("0123456789.") == std::string_view::npos;
}

std::string format_cast_type(const Catalog& catalog, Type type) {
  const Type element = type.is_array() ? type.get_element() : type;
  const std::string_view suffix = type.is_array() ? "[]" : "";
  if (element.id == TypeId::citext) return format_citext_name(catalog).append(suffix);
  if (!type.is_user_defined()) return format_exact_type(type);
  return catalog.format_name(NameKind::type, get_enum_name(type.id)).append(suffix);
}

bool is_call_of(const Expression& node, std::string_view name) {
  return node.kind == ExpressionKind::call && node.function->name == name;
}

// True if `node` restores the trailing spaces of its first argument, a char value.
bool is_padding(const Expression& node) {
  if (is_call_of(node, padded_text_function_name)) return true;
  if (!is_call_of(node, "rpad") || node.arguments.size() != 2) return false;
  const Type type = node.arguments[0].type;
  return type.id == TypeId::character && type.has_modifier() &&
         node.arguments[1] == make_constant(Value(type.get_max_length()), TypeId::integer);
}

// Appends the arguments of the concat() that the binder would expand to `node`. Returns false if
// there is none.
bool collect_concat_arguments(const Expression& node, std::vector<Expression>& arguments) {
  if (is_call_of(node, "||")) {
    return collect_concat_arguments(node.arguments[0], arguments) &&
           collect_concat_arguments(node.arguments[1], arguments);
  }
  if (node.kind != ExpressionKind::coalesce) return false;
  const Expression* argument = &node.arguments.front();
  std::optional<Expression> innermost;
  for (;; argument = &argument->arguments.front()) {
    // Only the whole call is cast to text.
    const Expression call = make_call("concat", {*argument});
    if ((call.kind == ExpressionKind::cast ? call.arguments.front() : call) == node)
      innermost = *argument;
    if (argument->kind != ExpressionKind::cast && !is_padding(*argument)) break;
  }
  if (innermost) arguments.push_back(std::move(*innermost));
  return innermost.has_value();
}

class ExpressionFormatter {
 public:
  ExpressionFormatter(const Catalog& catalog, std::string_view source_text,
                      ColumnFormatter get_column_text, ColumnFormatter get_range_text,
                      bool is_pretty)
      : catalog_(catalog),
        get_column_text_(get_column_text),
        get_range_text_(get_range_text),
        is_pretty_(is_pretty) {
    Lexer lexer(source_text);
    for (Token name, token = lexer.read_token(); token.kind != TokenKind::end;
         name = std::exchange(token, lexer.read_token())) {
      if (token.is_symbol('(')) source_calls_.insert(name.text);
    }
  }

  std::string format_node(const Expression& node, Precedence outer = Precedence::lowest) {
    using enum ExpressionKind;
    const std::vector<Expression>& arguments = node.arguments;
    if (std::vector<Expression> items;
        has_source_call("concat") && collect_concat_arguments(node, items))
      return fmt::format("concat({})", join_nodes(items));
    switch (node.kind) {
      case constant:
        return format_constant(node);
      case column:
        return get_column_text_(node.index);
      case cast:
        return format_cast(format_node(arguments[0], Precedence::operand), node.type);
      case logical_and:
        return enclose(join_nodes(arguments, " AND ", Precedence::conjunction),
                       Precedence::conjunction, outer);
      case logical_or:
        return enclose(join_nodes(arguments, " OR ", Precedence::disjunction),
                       Precedence::disjunction, outer);
      case logical_not:
        if (arguments[0].kind == is_null || arguments[0].kind == in_list ||
            arguments[0].kind == in_array)
          return format_test(arguments[0], true, outer);
        return enclose("NOT " + format_node(arguments[0], Precedence::negation),
                       Precedence::negation, outer);
      case is_null:
      case in_list:
      case in_array:
        return format_test(node, false, outer);
      case coalesce:
        return fmt::format("COALESCE({})", join_nodes(arguments));
      case case_when:
        return format_case(arguments);
      case call:
        return format_call(node, outer);
      default: {
        constexpr auto names =
            std::to_array<std::string_view>({"=", "<>", "<", "<=", ">", ">=", "IS DISTINCT FROM"});
        return format_operator(node,
                               names.at(static_cast<int>(node.kind) - static_cast<int>(equal)),
                               Precedence::comparison, outer);
      }
    }
  }

 private:
  bool has_source_call(std::string_view name) const { return source_calls_.contains(name); }

  std::string enclose(std::string text, Precedence own, Precedence outer) const {
    return is_pretty_ && own >= outer ? std::move(text) : fmt::format("({})", text);
  }

  std::string join_nodes(std::span<const Expression> nodes, std::string_view separator = ", ",
                         Precedence outer = Precedence::lowest) {
    std::vector<std::string> texts;
    for (const Expression& node : nodes) texts.push_back(format_node(node, outer));
    return fmt::to_string(fmt::join(texts, separator));
  }

  std::string format_cast(const std::string& operand, Type type) const {
    return fmt::format("{}::{}", enclose(operand, Precedence::operand, Precedence::operand),
                       format_cast_type(catalog_, type));
  }

  std::string format_constant(const Expression& node) const {
    // The length of a char value decides its trailing spaces.
    const Type type = node.type.id == TypeId::character ? node.type : node.type.id;
    if (node.value.is_null()) return "NULL::" + format_cast_type(catalog_, type);
    if (type.id == TypeId::boolean) return node.value.is_true() ? "true" : "false";
    std::string text = format_text(node.value, type, TimeZone());
    if (type.id == TypeId::unknown) return quote_constant(text);
    if (get_type_info(type.id).category != TypeCategory::number || !is_number_literal(text)) {
      return fmt::format("{}::{}", quote_constant(text), format_cast_type(catalog_, type));
    }
    // The binder has folded the cast of the literal, which PostgreSQL keeps.
    const TypeId literal_type =
        text.find('.') == std::string::npos ? TypeId::integer : TypeId::numeric;
    return type.id == literal_type ? text : format_cast(text, type);
  }

  // The binder omits the cast of a varchar to text.
  std::string format_operand(const Expression& node, Precedence outer) {
    if (node.type.id != TypeId::varchar) return format_node(node, outer);
    return format_cast(format_node(node, Precedence::operand), TypeId::text);
  }

  std::string format_test(const Expression& node, bool is_negated, Precedence outer) {
    if (node.kind == ExpressionKind::is_null) {
      return enclose(format_node(node.arguments[0], Precedence::other) +
                         (is_negated ? " IS NOT NULL" : " IS NULL"),
                     Precedence::test, outer);
    }
    const std::string operand = format_operand(node.arguments[0], Precedence::other);
    std::string array = join_nodes(std::span(node.arguments).subspan(1));
    // There is no array of arrays.
    if (node.arguments[0].type.is_array()) {
      return enclose(fmt::format("{} {} ({})", operand, is_negated ? "NOT IN" : "IN", array),
                     Precedence::lowest, outer);
    }
    if (node.kind == ExpressionKind::in_list) array = fmt::format("ARRAY[{}]", array);
    return enclose(fmt::format("{} {} ({})", operand, is_negated ? "<> ALL" : "= ANY", array),
                   Precedence::lowest, outer);
  }

  std::string format_case(std::span<const Expression> arguments) {
    std::string text = "CASE";
    for (; arguments.size() > 1; arguments = arguments.subspan(2)) {
      text += fmt::format(" WHEN {} THEN {}", format_node(arguments[0]), format_node(arguments[1]));
    }
    return fmt::format("{} ELSE {} END", text, format_node(arguments[0]));
  }

  std::string format_operator(const Expression& node, std::string_view name, Precedence own,
                              Precedence outer) {
    if (node.arguments.size() == 1) {
      return enclose(
          fmt::format("{} {}", name, format_node(node.arguments[0], Precedence::operand)),
          Precedence::lowest, outer);
    }
    const auto right = own == Precedence::other
                           ? Precedence::operand
                           : static_cast<Precedence>(static_cast<int>(own) + 1);
    return enclose(
        fmt::format("{} {} {}",
                    format_operand(node.arguments[0], own > Precedence::other ? own : right), name,
                    format_operand(node.arguments[1], right)),
        own, outer);
  }

  std::string format_subscripts(std::span<const Expression> arguments, bool is_slice) {
    std::string text = format_node(arguments[0]);
    if (arguments[0].kind != ExpressionKind::column || text.ends_with(']')) text = '(' + text + ')';
    const std::size_t bound_count = is_slice ? 2 : 1;
    for (std::size_t index = 1; index + bound_count <= arguments.size(); index += bound_count)
      text += fmt::format("[{}]", join_nodes(arguments.subspan(index, bound_count), ":"));
    return text;
  }

  // `arguments` are the name and the value of each field, of a row constructor or of a whole row.
  std::string format_row(std::span<const Expression> arguments) {
    std::vector<std::string> fields;
    for (std::size_t index = 0; index + 1 < arguments.size(); index += 2) {
      if (arguments[index] != make_constant(Value(fmt::format("f{}", index / 2 + 1)), TypeId::text))
        return get_range_text_(arguments[1].index) + ".*";
      fields.push_back(format_node(arguments[index + 1]));
    }
    return fmt::format("ROW({})", fmt::join(fields, ", "));
  }

  // Returns the SQL standard's syntax for a call, if it has any.
  std::optional<std::string> format_standard_call(std::string_view name,
                                                  std::span<const Expression> arguments) {
    const auto format_argument = [&](std::size_t index, Precedence outer = Precedence::lowest) {
      return format_operand(arguments[index], outer);
    };
    if (name == "timezone") {
      return fmt::format("({} AT TIME ZONE {})", format_argument(1, Precedence::operand),
                         format_argument(0, Precedence::operand));
    }
    if (name == "overlaps") {
      return fmt::format("(({}) OVERLAPS ({}))", join_nodes(arguments.first(2)),
                         join_nodes(arguments.last(2)));
    }
    if (name == "position")
      return fmt::format("POSITION(({}) IN ({}))", format_argument(1), format_argument(0));
    if (name == "btrim" || name == "ltrim" || name == "rtrim") {
      return fmt::format("TRIM({} {}FROM {})",
                         name == "btrim"   ? "BOTH"
                         : name == "ltrim" ? "LEADING"
                                           : "TRAILING",
                         arguments.size() == 2 ? format_argument(1) + ' ' : "",
                         format_node(arguments[0]));
    }
    if (name == "extract" && arguments[0].kind == ExpressionKind::constant &&
        !arguments[0].value.is_null()) {
      const std::string field(arguments[0].value.get_string());
      return fmt::format("EXTRACT({} FROM {})",
                         quote_identifier(field) == field ? field : quote_constant(field),
                         format_argument(1));
    }
    return std::nullopt;
  }

  std::string format_call(const Expression& node, Precedence outer) {
    const std::string name(node.function->name);
    if (name.starts_with('~') || name.starts_with("!~") || name == "octet_length") {
      // The binder pads the operand again.
      if (is_padding(node.arguments[0])) {
        Expression unpadded = node;
        unpadded.arguments[0] = node.arguments[0].arguments[0];
        return format_call(unpadded, outer);
      }
    }
    if (name == "+" || name == "-") return format_operator(node, name, Precedence::sum, outer);
    if (name == "*" || name == "/" || name == "%")
      return format_operator(node, name, Precedence::product, outer);
    if (!absl::ascii_isalpha(name.front()) && name.front() != '_')
      return format_operator(node, name, Precedence::other, outer);
    if (name == array_subscript_name || name == array_slice_name)
      return format_subscripts(node.arguments, name == array_slice_name);
    if (name == json_row_function_name && !has_source_call(name)) return format_row(node.arguments);
    if (name == array_constructor_name) return fmt::format("ARRAY[{}]", join_nodes(node.arguments));
    if (name == "nullif" || name == "greatest" || name == "least") {
      return fmt::format("{}({})", absl::AsciiStrToUpper(name), join_nodes(node.arguments));
    }
    if (name == "current_date" || name.starts_with("localtime")) return absl::AsciiStrToUpper(name);
    if (!has_source_call(name) || name == "extract" || name == "position") {
      if (name == "now") return "CURRENT_TIMESTAMP";
      if (std::optional<std::string> text = format_standard_call(name, node.arguments))
        return *text;
    }
    std::vector<std::string> texts;
    texts.reserve(node.arguments.size());
    for (const Expression& argument : node.arguments)
      texts.push_back(format_operand(argument, Precedence::lowest));
    const std::string schema(find_extension_schema(catalog_, name).value_or("pg_catalog"));
    const bool is_visible =
        schema == "pg_catalog" || std::ranges::count(catalog_.get_search_path(), schema) != 0;
    return fmt::format("{}{}({})", is_visible ? "" : quote_identifier(schema) + '.',
                       quote_identifier(name), fmt::join(texts, ", "));
  }

  const Catalog& catalog_;
  std::set<std::string_view> source_calls_;
  ColumnFormatter get_column_text_;
  ColumnFormatter get_range_text_;
  bool is_pretty_;
};

}  // namespace

std::string format_expression(const Catalog& catalog, const Expression& expression,
                              std::string_view source_text, ColumnFormatter get_column_text,
                              ColumnFormatter get_range_text, bool is_pretty) {
  return ExpressionFormatter(catalog, source_text, get_column_text, get_range_text, is_pretty)
      .format_node(expression);
}

std::string format_expression(const Catalog& catalog, const Expression& expression,
                              std::string_view source_text, const Table& table, bool is_pretty) {
  const auto get_column_text = [&](std::uint32_t column) {
    std::string name = quote_identifier(table.columns[column].name);
    if (table.columns[column].domain_name.empty()) return name;
    // PostgreSQL casts a domain to its base type.
    return fmt::format("{}::{}", is_pretty ? name : '(' + name + ')',
                       format_cast_type(catalog, table.columns[column].type.id));
  };
  const auto get_range_text = [&](std::uint32_t) {
    return quote_identifier(catalog.split_name(table.name).name);
  };
  return format_expression(catalog, expression, source_text, get_column_text, get_range_text,
                           is_pretty);
}

const Expression& skip_assignment_cast(const Expression& value) {
  return value.kind == ExpressionKind::cast &&
                 static_cast<CastContext>(value.index) != CastContext::explicit_cast
             ? value.arguments[0]
             : value;
}

std::string format_default(const Catalog& catalog, const Table& table, const Column& column,
                           bool is_pretty, bool has_iso_intervals) {
  if (const auto sequence = catalog.get_sequences().find_by_id(column.sequence_id)) {
    return fmt::format("nextval({}::regclass)",
                       quote_constant(catalog.format_name(NameKind::relation, sequence->name)));
  }
  const std::string& text = column.default_text;
  const std::optional<Expression>& stored =
      column.generated_value ? column.generated_value : column.default_value;
  if (!stored || is_number_literal(text)) return text;
  if (has_iso_intervals && stored->kind == ExpressionKind::constant && !stored->value.is_null() &&
      (stored->type.id == TypeId::interval || stored->type.id == TypeId::interval_array)) {
    std::string value;
    append_text(value, stored->value, stored->type.id, TimeZone(), true);
    return fmt::format("{}::{}", quote_constant(value), format_cast_type(catalog, stored->type.id));
  }
  // The cast to the column's type is not shown.
  if (stored->kind == ExpressionKind::constant)
    return format_expression(catalog, make_constant(stored->value, stored->type.id), text, table,
                             is_pretty);
  return format_expression(catalog, skip_assignment_cast(*stored), text, table, is_pretty);
}

}  // namespace interlock::sql
