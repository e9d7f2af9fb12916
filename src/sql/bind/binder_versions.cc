#include "sql/bind/binder_versions.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <span>
#include <vector>

#include "sql/bind/catalog_overloads.h"
#include "sql/bind/text_references.h"
#include "sql/expression/compound_aggregate.h"
#include "sql/expression/expression_builder.h"
#include "sql/parse/lexer.h"
#include "sql/parse/parser.h"
#include "sql/parse/plpgsql_parser.h"

namespace interlock::sql {
namespace {

// Under BinderVersion::v0, these return text. With the type name, a COALESCE, CASE or UNION would
// truncate its other inputs to 63 bytes.
constexpr auto name_function_names =
    std::to_array<std::string_view>({"current_database", "current_user", "session_user"});
constexpr auto name_function_keywords = std::to_array<std::string_view>(
    {"current_catalog", "current_role", "current_user", "session_user", "user"});

std::string get_identifier(const Token& token) {
  if (token.kind == TokenKind::quoted_identifier)
    return std::string(token.text.substr(1, token.text.size() - 2));
  return token.kind == TokenKind::word ? absl::AsciiStrToLower(std::string(token.text)) : "";
}

// Returns the number of leading `tokens` that call one of `name_function_names`, or 0.
std::size_t measure_name_call(std::span<const Token> tokens) {
  if (tokens[0].kind == TokenKind::word &&
      std::ranges::count(name_function_keywords, get_identifier(tokens[0])) != 0) {
    return 1;
  }
  const std::size_t name_index =
      tokens.size() > 2 && get_identifier(tokens[0]) == "pg_catalog" && tokens[1].is_symbol('.')
          ? 2
          : 0;
  const bool is_call =
      tokens.size() > name_index + 2 &&
      std::ranges::count(name_function_names, get_identifier(tokens[name_index])) != 0 &&
      tokens[name_index + 1].is_symbol('(') && tokens[name_index + 2].is_symbol(')');
  return is_call ? name_index + 3 : 0;
}

// True if any user can create a routine `name` that takes the calls with a text argument, whereas
// pg_catalog takes those with a name argument, as for text() and int4().
bool can_capture_text_call(const std::string& name) {
  return is_catalog_name(name) && !is_builtin_function(name) && !is_aggregate_function(name);
}

bool is_valid_body(const std::string& source, bool is_plpgsql) {
  try {
    if (is_plpgsql) {
      plpgsql::parse_program(source);
    } else {
      parse_query(source);
    }
  } catch (const Error& error) {
    if (error.code.starts_with("57") || error.is_retryable()) throw;
    return false;
  }
  return true;
}

// Returns the name with its schema, if the call `token` would otherwise change its meaning.
std::optional<std::string> qualify_version_0_call(const Token& token, const Catalog& catalog,
                                                  const SearchPath& path) {
  const std::string name = get_identifier(token);
  if (!is_version_5_name(name)) return std::nullopt;
  const auto routine =
      catalog.find_routine(catalog.resolve_name(NameKind::routine, {"", name}, path));
  if (!routine ||
      !RolePrivileges(catalog, get_access(catalog, identify_object(*routine)).owner).is_superuser())
    return std::nullopt;
  return catalog.format_qualified_name(routine->name);
}

bool is_xid_type(Type type) { return type.id == TypeId::xid || type.id == TypeId::xid_array; }

void use_new_type(const BindContext& context, Type type) {
  const std::string_view feature = find_version_5_feature(type);
  if (!feature.empty()) require_version_5(context, feature);
}

}  // namespace

std::string_view find_version_5_feature(Type type) {
  const TypeCategory category =
      get_type_info(type.is_array() ? get_element_type(type.id) : type.id).category;
  if (category == TypeCategory::range) return "a range type";
  if (category == TypeCategory::bit_string) return "a bit string";
  if (category == TypeCategory::caseless_string) return "the type citext";
  return category == TypeCategory::network ? "a network address type" : "";
}

bool is_version_5_name(std::string_view name) {
  constexpr auto function_names = std::to_array<std::string_view>(
      {"abbrev",  "bit_count",         "broadcast", "family",          "get_bit",
       "host",    "hostmask",          "isempty",   "lower_inc",       "lower_inf",
       "masklen", "netmask",           "network",   "overlaps",        "pg_current_wal_lsn",
       "pg_lsn",  "pg_my_temp_schema", "pg_notify", "pg_wal_lsn_diff", "range_merge",
       "set_bit", "set_masklen",       "upper_inc", "upper_inf"});
  const std::optional<TypeId> type = find_type_by_name(name);
  return std::ranges::count(function_names, name) != 0 ||
         (type && !find_version_5_feature(*type).empty());
}

void require_version_5(const BindContext& context, std::string_view feature) {
  if (context.binder_version == BinderVersion::v0)
    throw_unsupported(fmt::format("{} before cluster version 5", feature));
  context.get_plan().version_5_feature = feature;
}

void use_parameter_type(const BindContext& context, Type type) {
  if (is_xid_type(type)) context.get_plan().version_5_feature = "the type xid";
  use_new_type(context, type);
}

Type use_named_type(const BindContext& context, Type type, int location) {
  use_new_type(context, type);
  if (!is_xid_type(type)) return type;
  if (context.binder_version != BinderVersion::v0) {
    require_version_5(context, "the type xid");
    return type;
  }
  if (context.text_references != nullptr) context.text_references->bigint_names.insert(location);
  return type.is_array() ? TypeId::bigint_array : TypeId::bigint;
}

Expression use_call_result(const BindContext& context, Expression result, int location) {
  if (context.binder_version != BinderVersion::v0) return result;
  if (result.type.id == TypeId::void_type) {
    result.type = TypeId::text;
  } else if (std::ranges::count(name_function_names,
                                context.shared->subquery_texts.at(result.index)) != 0) {
    result.type = TypeId::opaque_text;
  } else {
    return result;
  }
  if (context.text_references != nullptr) context.text_references->text_calls.insert(location);
  return result;
}

// The parser of PL/pgSQL keeps no locations. So the parser decides whether a word is a call, a type
// or a label by accepting or refusing the body with a replacement that is valid only for one.
std::string add_version_0_casts(std::string_view source, bool is_plpgsql, const Catalog& catalog,
                                const SearchPath& path) {
  std::vector<Token> tokens;
  Lexer lexer(source);
  for (Token token = lexer.read_token(); token.kind != TokenKind::end; token = lexer.read_token())
    tokens.push_back(token);
  const auto accepts_replacement = [&](std::string_view part, std::string_view replacement) {
    return is_valid_body(
        std::string(source).replace(part.begin() - source.begin(), part.size(), replacement),
        is_plpgsql);
  };
  std::string result;
  const char* copied_end = source.begin();
  const auto replace_part = [&](std::string_view part, std::string_view replacement) {
    result.append(std::exchange(copied_end, part.end()), part.begin()).append(replacement);
  };
  std::vector<std::string> enclosing_calls;  // The word before each open parenthesis.
  for (std::size_t index = 0; index < tokens.size(); ++index) {
    const Token& token = tokens[index];
    const Token previous = index > 0 ? tokens[index - 1] : Token();
    if (token.is_symbol('(')) enclosing_calls.push_back(get_identifier(previous));
    if (token.is_symbol(')') && !enclosing_calls.empty()) enclosing_calls.pop_back();
    if (token.is_keyword("xid") && accepts_replacement(token.text, "national character varying"))
      replace_part(token.text, "int8");
    if (index + 1 < tokens.size() && tokens[index + 1].is_symbol('(') && !previous.is_symbol('.')) {
      const std::optional<std::string> name = qualify_version_0_call(token, catalog, path);
      if (name && accepts_replacement(token.text, *name)) replace_part(token.text, *name);
    }
    const std::size_t token_count = measure_name_call(std::span(tokens).subspan(index));
    if (token_count == 0) continue;
    index += token_count - 1;
    const Token next = index + 1 < tokens.size() ? tokens[index + 1] : Token();
    const bool is_argument = (previous.is_symbol('(') || previous.is_symbol(',')) &&
                             (next.is_symbol(')') || next.is_symbol(',')) &&
                             !enclosing_calls.empty();
    if (is_argument && can_capture_text_call(enclosing_calls.back())) continue;
    const std::string_view call(token.text.begin(), tokens[index].text.end());
    const std::string cast = fmt::format("CAST({} AS text)", call);
    if (accepts_replacement(call, cast)) replace_part(call, cast);
  }
  return result.append(copied_end, source.end());
}

}  // namespace interlock::sql
