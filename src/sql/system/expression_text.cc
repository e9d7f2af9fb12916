#include "sql/system/expression_text.h"

#include <absl/functional/function_ref.h>
#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "sql/expression/builtin_function.h"
#include "sql/parse/quoting.h"
#include "sql/types/cast.h"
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

class ExpressionFormatter {
 public:
  ExpressionFormatter(const CatalogSnapshot& snapshot, std::string_view source_text,
                      absl::FunctionRef<std::string(std::uint32_t)> get_column_text, bool is_pretty)
      : snapshot_(snapshot),
        source_text_(absl::AsciiStrToLower(std::string(source_text))),
        get_column_text_(get_column_text),
        is_pretty_(is_pretty) {}

  bool has_internal_function() const { return has_internal_function_; }

  std::string format_node(const Expression& node, Precedence outer = Precedence::lowest) {
    using enum ExpressionKind;
    const std::vector<Expression>& arguments = node.arguments;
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
  std::string enclose(std::string text, Precedence own, Precedence outer) const {
    return is_pretty_ && own >= outer ? std::move(text) : fmt::format("({})", text);
  }

  std::string join_nodes(std::span<const Expression> nodes, std::string_view separator = ", ",
                         Precedence outer = Precedence::lowest) {
    std::vector<std::string> texts;
    for (const Expression& node : nodes) texts.push_back(format_node(node, outer));
    return fmt::to_string(fmt::join(texts, separator));
  }

  std::string format_cast_type(Type type) const {
    return type == Type(TypeId::character)
               ? "bpchar"
               : snapshot_.format_type_name(type.get_oid(), type.modifier);
  }

  std::string format_cast(const std::string& operand, Type type) const {
    return fmt::format("{}::{}", enclose(operand, Precedence::operand, Precedence::operand),
                       format_cast_type(type));
  }

  std::string format_constant(const Expression& node) const {
    const Type type = node.type.id;
    if (node.value.is_null()) return "NULL::" + format_cast_type(type);
    if (type.id == TypeId::boolean) return node.value.is_true() ? "true" : "false";
    std::string text = format_text(node.value, type, TimeZone());
    if (type.id == TypeId::unknown) return quote_constant(text);
    if (get_type_info(type.id).category != TypeCategory::number || !is_number_literal(text)) {
      return fmt::format("{}::{}", quote_constant(text), format_cast_type(type));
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
    const std::string operand = format_node(node.arguments[0], Precedence::other);
    if (node.kind == ExpressionKind::is_null)
      return enclose(operand + (is_negated ? " IS NOT NULL" : " IS NULL"), Precedence::test, outer);
    std::string array = join_nodes(std::span(node.arguments).subspan(1));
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

  std::string format_call(const Expression& node, Precedence outer) {
    const std::string name(node.function->name);
    if (name == "+" || name == "-") return format_operator(node, name, Precedence::sum, outer);
    if (name == "*" || name == "/" || name == "%")
      return format_operator(node, name, Precedence::product, outer);
    if (!absl::ascii_isalpha(name.front()))
      return format_operator(node, name, Precedence::other, outer);
    if ((name == padded_text_function_name || name == "rpad") &&
        source_text_.find(name) == std::string::npos &&
        source_text_.find("concat") == std::string::npos) {
      return format_node(node.arguments[0], outer);
    }
    if (name == array_constructor_name) return fmt::format("ARRAY[{}]", join_nodes(node.arguments));
    if (name == "nullif" || name == "greatest" || name == "least") {
      return fmt::format("{}({})", absl::AsciiStrToUpper(name), join_nodes(node.arguments));
    }
    if (name == "current_date" || name.starts_with("localtime")) return absl::AsciiStrToUpper(name);
    const bool is_in_source = source_text_.find(name + '(') != std::string::npos;
    if (name == "now" && !is_in_source) return "CURRENT_TIMESTAMP";
    has_internal_function_ |= !is_in_source || name == "extract";
    std::vector<std::string> texts;
    texts.reserve(node.arguments.size());
    for (const Expression& argument : node.arguments)
      texts.push_back(format_operand(argument, Precedence::lowest));
    return fmt::format("{}({})", quote_identifier(name), fmt::join(texts, ", "));
  }

  const CatalogSnapshot& snapshot_;
  std::string source_text_;
  absl::FunctionRef<std::string(std::uint32_t)> get_column_text_;
  bool is_pretty_;
  bool has_internal_function_ = false;
};

}  // namespace

std::string format_expression(const CatalogSnapshot& snapshot, const Expression& expression,
                              std::string_view source_text,
                              absl::FunctionRef<std::string(std::uint32_t)> get_column_text,
                              bool is_pretty) {
  ExpressionFormatter formatter(snapshot, source_text, get_column_text, is_pretty);
  std::string text = formatter.format_node(expression);
  return formatter.has_internal_function() ? fmt::format("({})", source_text) : text;
}

std::string format_expression(const CatalogSnapshot& snapshot, const Expression& expression,
                              std::string_view source_text, const Table& table, bool is_pretty) {
  const auto get_column_text = [&](std::uint32_t column) {
    std::string name = quote_identifier(table.columns[column].name);
    if (table.columns[column].domain_name.empty()) return name;
    // PostgreSQL casts a domain to its base type.
    const Type type = table.columns[column].type.id;
    return fmt::format(
        "{}::{}", is_pretty ? name : '(' + name + ')',
        type.id == TypeId::character ? "bpchar" : snapshot.format_type_name(type.get_oid()));
  };
  return format_expression(snapshot, expression, source_text, get_column_text, is_pretty);
}

std::string format_default(const CatalogSnapshot& snapshot, const Table& table,
                           const Column& column, bool is_pretty) {
  const Catalog& catalog = snapshot.get_catalog();
  if (const auto sequence = catalog.get_sequences().find_by_id(column.sequence_id)) {
    return fmt::format("nextval({}::regclass)",
                       quote_constant(catalog.format_name(NameKind::relation, sequence->name)));
  }
  const std::string& text = column.default_text;
  const std::optional<Expression>& stored =
      column.generated_value ? column.generated_value : column.default_value;
  if (text == "current_user" || text == "session_user") return absl::AsciiStrToUpper(text);
  if (!stored || is_number_literal(text)) return text;
  // The cast to the column's type is not shown.
  const bool is_cast = stored->kind == ExpressionKind::cast &&
                       static_cast<CastContext>(stored->index) != CastContext::explicit_cast;
  return format_expression(snapshot, is_cast ? stored->arguments[0] : *stored, text, table,
                           is_pretty);
}

}  // namespace interlock::sql
