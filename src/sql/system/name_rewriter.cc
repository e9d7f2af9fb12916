#include "sql/system/name_rewriter.h"

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <map>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "sql/bind/bind_context.h"
#include "sql/bind/expression_binder.h"
#include "sql/catalog/extensions.h"
#include "sql/catalog/overloads.h"
#include "sql/parse/lexer.h"
#include "sql/parse/quoting.h"
#include "sql/types/text_format.h"

namespace interlock::sql {
namespace {

template <typename Message>
std::vector<const Message*> list_messages(const Node& root,
                                          const ProtobufCMessageDescriptor& descriptor) {
  std::vector<const Message*> messages;
  visit_messages(root.base, [&](const ProtobufCMessage& message) {
    if (message.descriptor == &descriptor)
      messages.push_back(reinterpret_cast<const Message*>(&message));
  });
  return messages;
}

// Advances over the tokens of a statement, since its tree has no end positions.
class TokenCursor {
 public:
  TokenCursor(std::string_view text, std::size_t offset) : text_(text), offset_(offset) {}

  // The end of the last skipped token.
  std::size_t get_offset() const { return offset_; }

  // U&"name", with its UESCAPE clause, is one token here, although Lexer divides it.
  Token peek_token() const {
    Lexer lexer(text_.substr(offset_));
    const Token first = lexer.read_token();
    if (!first.is_keyword("u") ||
        !std::string_view(first.text.end(), text_.end()).starts_with("&\""))
      return first;
    lexer.read_token();
    const Token name = lexer.read_token();
    const Token last = lexer.read_token().is_keyword("uescape") ? lexer.read_token() : name;
    return {name.kind, {first.text.begin(), last.text.end()}};
  }

  // Skips one token, or a pair of parentheses or brackets with its contents.
  void skip_item() {
    int depth = 0;
    do {
      const Token token = peek_token();
      if (token.kind == TokenKind::end) return;
      offset_ = token.text.end() - text_.begin();
      if (token.is_symbol('(') || token.is_symbol('[')) ++depth;
      if (token.is_symbol(')') || token.is_symbol(']')) --depth;
    } while (depth > 0);
  }

  bool skip_symbol(char symbol) { return skip_item_if(peek_token().is_symbol(symbol)); }
  bool skip_keyword(std::string_view keyword) {
    return skip_item_if(peek_token().is_keyword(keyword));
  }

  void skip_qualified_name() {
    skip_item();
    while (skip_symbol('.')) skip_item();
  }

  // Skips the rest of a list in parentheses, and its closing one.
  void skip_list_end() {
    while (peek_token().kind != TokenKind::end && !skip_symbol(')')) skip_item();
  }

  // Skips an item of a select list or of RETURNING that has no alias.
  void skip_output() {
    constexpr auto clause_keywords = std::to_array<std::string_view>(
        {"except", "fetch", "for", "from", "group", "having", "intersect", "limit", "offset", "on",
         "order", "returning", "union", "where", "window"});
    bool is_continued = false;  // The previous token makes a keyword part of the expression.
    for (Token token = peek_token(); token.kind != TokenKind::end; token = peek_token()) {
      const auto is_keyword = [&](std::string_view keyword) { return token.is_keyword(keyword); };
      if (token.is_symbol(',') || token.is_symbol(')') || token.is_symbol(';') ||
          (!is_continued && std::ranges::any_of(clause_keywords, is_keyword)))
        return;
      is_continued = token.is_symbol('.') || is_keyword("distinct") || is_keyword("within");
      skip_item();
    }
  }

 private:
  bool skip_item_if(bool is_match) {
    if (is_match) skip_item();
    return is_match;
  }

  std::string_view text_;
  std::size_t offset_;
};

using ColumnNames = absl::btree_map<std::uint32_t, std::string>;  // By position.

ColumnNames list_current_columns(const Catalog& catalog, const RelationBinding& binding) {
  ColumnNames names;
  if (const auto table = catalog.find_table(binding.current_name)) {
    for (std::uint32_t position = 0; position < table->columns.size(); ++position) {
      if (!table->columns[position].is_hidden) names[position] = table->columns[position].name;
    }
  } else if (const auto view = catalog.find_view(binding.current_name)) {
    for (const ViewColumn& column : view->columns) names.emplace(names.size(), column.name);
  }
  return names;
}

// An item of FROM gets column aliases, which restore the old names and hide the new ones. The
// target of a write cannot have any, so the references to its columns are edited instead.
class NameRewriter {
 public:
  NameRewriter(const Catalog& catalog, const ParsedStatement& parsed, const NameBindings& bindings,
               const TextReferences& references, std::string_view part)
      : catalog_(catalog), text_(parsed.query), bindings_(bindings), references_(references) {
    const Node& root = *parsed.node;
    const auto nodes = list_messages<Node>(root, pg_query__node__descriptor);
    for (const Node* node : nodes) collect_names(*node);
    for (const Node* node : nodes) rewrite_node(*node);
    for (const int location : references.bigint_names) {
      replace_name(location, "int8");
      renamed_fields_[location] = "xid";  // A cast names its column after its type.
    }
    for (const auto* target :
         list_messages<PgQuery__ResTarget>(root, pg_query__res_target__descriptor)) {
      // A default is parsed as an output, but printed without its SELECT.
      if (target->location > part.begin() - text_.begin()) keep_field_name(*target);
    }
    for (const auto* reference :
         list_messages<PgQuery__ColumnRef>(root, pg_query__column_ref__descriptor))
      rewrite_reference(*reference);
    for (const auto* type :
         list_messages<PgQuery__TypeName>(root, pg_query__type_name__descriptor)) {
      const NodeList names(type->names, type->n_names);
      if (names.size() == 1 && type->location >= 0 &&
          names_citext(catalog_, get_qualified_name(names)))
        replace_name(type->location, format_citext_name(catalog_));
      replace_object(NameKind::type, names, type->location, bindings.types);
    }
    for (const auto* call :
         list_messages<PgQuery__FuncCall>(root, pg_query__func_call__descriptor)) {
      const NodeList names(call->funcname, call->n_funcname);
      if (references.builtin_calls.contains(call->location)) {
        qualify_extension_function(get_qualified_name(names).name, call->location);
      } else {
        replace_object(NameKind::routine, names, call->location, bindings.routines);
      }
    }
    for (const int location : references.text_calls) add_text_cast(location);
  }

  std::string rewrite_text(std::string_view part) const {
    std::string result;
    for (const auto& [range, replacement] : replacements_) {
      const auto [begin, end] = range;
      if (text_.begin() + begin < part.begin() || text_.begin() + end > part.end()) continue;
      result.append(part.begin(), text_.begin() + begin).append(replacement);
      part = {text_.begin() + end, part.end()};
    }
    return result.append(part);
  }

 private:
  using ColumnUse = TextReferences::ColumnUse;

  void collect_names(const Node& node) {
    if (node.node_case == PG_QUERY__NODE__NODE_COLUMN_REF) {
      const NodeList fields(node.column_ref->fields, node.column_ref->n_fields);
      if (fields.back()->node_case == PG_QUERY__NODE__NODE_STRING && fields.size() == 1)
        unqualified_names_.emplace(get_string(*fields.back()));
    } else if (node.node_case == PG_QUERY__NODE__NODE_JOIN_EXPR) {
      const PgQuery__JoinExpr& join = *node.join_expr;
      has_merging_join_ |= join.is_natural != 0 || join.alias != nullptr;
      for (const std::string_view name : get_strings({join.using_clause, join.n_using_clause}))
        unqualified_names_.emplace(name);
    } else if (node.node_case == PG_QUERY__NODE__NODE_RES_TARGET) {
      const PgQuery__ResTarget& target = *node.res_target;
      if (!is_set(target.name) && target.val->node_case == PG_QUERY__NODE__NODE_COLUMN_REF)
        unnamed_outputs_.insert(target.val->column_ref);
    }
  }

  void replace_name(int location, std::string replacement) {
    TokenCursor cursor(text_, location);
    cursor.skip_qualified_name();
    // A star or a quoted name needs no space beside a keyword.
    if (location > 0 && absl::ascii_isalpha(text_[location - 1])) replacement.insert(0, " ");
    if (cursor.get_offset() < text_.size() && absl::ascii_isalpha(text_[cursor.get_offset()]))
      replacement += ' ';
    replacements_[{location, cursor.get_offset()}] = std::move(replacement);
  }

  void replace_object(NameKind kind, NodeList names, int location,
                      const absl::btree_set<std::string>& used_names) {
    if (names.size() != 1 || location < 0) return;
    const std::string name =
        catalog_.resolve_bound_name(kind, get_qualified_name(names), bindings_);
    if (used_names.contains(name) ||
        (kind == NameKind::routine && !list_bound_overloads(catalog_, name, bindings_).empty()))
      replace_name(location, catalog_.format_name(kind, name));
  }

  void qualify_extension_function(std::string_view name, int location) {
    const auto schema = find_extension_schema(catalog_, name);
    if (schema && std::ranges::count(catalog_.get_search_path(), *schema) == 0)
      replace_name(location, quote_identifier(*schema) + '.' + quote_identifier(name));
  }

  // `location` is that of a call, with or without parentheses. Unlike "::", CAST is valid in FROM.
  void add_text_cast(int location) {
    TokenCursor cursor(text_, location);
    cursor.skip_qualified_name();
    if (cursor.peek_token().is_symbol('(')) cursor.skip_item();
    replacements_[{location, location}] += "CAST(";
    replacements_[{cursor.get_offset(), cursor.get_offset()}].insert(0, " AS text)");
  }

  void rewrite_node(const Node& node) {
    switch (node.node_case) {
      case PG_QUERY__NODE__NODE_A_CONST:
        return rewrite_literal(node.a_const->location);
      case PG_QUERY__NODE__NODE_A_INDIRECTION:
        return rewrite_result_field(*node.a_indirection);
      case PG_QUERY__NODE__NODE_RANGE_VAR:
        return rewrite_from_item(*node.range_var);
      case PG_QUERY__NODE__NODE_RANGE_FUNCTION:
        return rewrite_table_function(*node.range_function);
      case PG_QUERY__NODE__NODE_LOCKING_CLAUSE:
        // It precedes its children, which name ranges.
        for (const Node* range :
             NodeList(node.locking_clause->locked_rels, node.locking_clause->n_locked_rels))
          locked_ranges_.insert(range->range_var);
        return;
      case PG_QUERY__NODE__NODE_DELETE_STMT:
        return rewrite_target(*node.delete_stmt->relation, {});
      case PG_QUERY__NODE__NODE_UPDATE_STMT:
        return rewrite_target(*node.update_stmt->relation,
                              {node.update_stmt->target_list, node.update_stmt->n_target_list});
      case PG_QUERY__NODE__NODE_INSERT_STMT:
        rewrite_target(*node.insert_stmt->relation,
                       {node.insert_stmt->cols, node.insert_stmt->n_cols});
        if (const PgQuery__OnConflictClause* clause = node.insert_stmt->on_conflict_clause)
          rewrite_conflict_clause(node.insert_stmt->relation->location, *clause);
        return;
      default:
        return;
    }
  }

  void rewrite_literal(int location) {
    const auto literal = references_.literals.find(location);
    if (literal == references_.literals.end()) return;
    replacements_[{location, location + measure_constant(text_.substr(location))}] =
        quote_literal(format_text(literal->second.value, literal->second.type, TimeZone()));
  }

  // Returns the binding of `relation`, after it has replaced the name, or nullptr for another kind
  // of name.
  const RelationBinding* replace_relation(const PgQuery__RangeVar& relation) {
    const auto binding = bindings_.relations.find(get_binding_key(relation, bindings_.search_path));
    if (binding == bindings_.relations.end() || relation.location < 0 ||
        references_.common_tables.contains(relation.location) ||
        locked_ranges_.contains(&relation)) {
      return nullptr;
    }
    replace_name(relation.location,
                 catalog_.format_name(NameKind::relation, binding->second.current_name));
    return &binding->second;
  }

  // Returns a cursor before the alias of `relation`.
  TokenCursor skip_relation(const PgQuery__RangeVar& relation) const {
    TokenCursor cursor(text_, relation.location);
    cursor.skip_qualified_name();
    cursor.skip_symbol('*');
    // ONLY (name).
    if (relation.inh == 0 && text_[text_.find_last_not_of(" \t\r\n", relation.location - 1)] == '(')
      cursor.skip_symbol(')');
    return cursor;
  }

  bool is_renamed(const PgQuery__RangeVar& relation, const RelationBinding& binding) const {
    return catalog_.split_name(binding.current_name).name != relation.relname;
  }

  void rewrite_from_item(const PgQuery__RangeVar& relation) {
    if (const RelationBinding* binding = replace_relation(relation))
      rewrite_alias(skip_relation(relation), relation.alias, relation.relname,
                    list_current_columns(catalog_, *binding), binding->columns,
                    is_renamed(relation, *binding));
  }

  // Returns nullptr unless `function` calls a routine that returns the rows of a relation.
  const RelationBinding* find_result_binding(const Node& function) const {
    if (function.node_case != PG_QUERY__NODE__NODE_FUNC_CALL) return nullptr;
    const PgQuery__FuncCall& call = *function.func_call;
    const QualifiedName name = get_qualified_name({call.funcname, call.n_funcname});
    for (const auto& routine : list_overloads(
             catalog_, catalog_.resolve_bound_name(NameKind::routine, name, bindings_))) {
      const auto binding = bindings_.relations.find(get_result_binding_key(routine->name));
      if (binding != bindings_.relations.end()) return &binding->second;
    }
    return nullptr;
  }

  // Returns a cursor after the arguments of `call`.
  TokenCursor skip_call(const PgQuery__FuncCall& call) const {
    TokenCursor cursor(text_, call.location);
    cursor.skip_qualified_name();
    cursor.skip_item();
    return cursor;
  }

  // The aliases of `range` apply to the concatenated columns of its functions.
  void rewrite_table_function(const PgQuery__RangeFunction& range) {
    ColumnNames current;
    ColumnNames bound;
    const auto add_fixed_column = [&](const std::string& name) {
      bound.emplace(current.size(), name);
      current.emplace(current.size(), name);
    };
    const PgQuery__FuncCall* bound_call = nullptr;
    for (const Node* item : NodeList(range.functions, range.n_functions)) {
      const Node& function = *get_items(*item).front();
      if (const RelationBinding* binding = find_result_binding(function)) {
        bound_call = function.func_call;
        for (const auto& [position, name] : list_current_columns(catalog_, *binding)) {
          if (binding->columns.contains(position))
            bound.emplace(current.size(), binding->columns.at(position));
          current.emplace(current.size(), name);
        }
      } else if (const auto columns = references_.function_columns.find(get_location(function));
                 columns != references_.function_columns.end()) {
        std::ranges::for_each(columns->second, add_fixed_column);
      }
    }
    if (bound_call == nullptr) return;
    TokenCursor cursor = skip_call(*bound_call);
    if (range.is_rowsfrom != 0) cursor.skip_list_end();
    if (range.ordinality != 0) {
      add_fixed_column("ordinality");
      if (cursor.skip_keyword("with")) cursor.skip_item();
    }
    rewrite_alias(cursor, range.alias, get_column_name(*get_items(*range.functions[0]).front()),
                  current, bound, false);
  }

  // (f()).field can have no column aliases, so it gets the column's current name.
  void rewrite_result_field(const PgQuery__AIndirection& indirection) {
    const RelationBinding* binding = find_result_binding(*indirection.arg);
    const Node& field = *indirection.indirection[0];
    if (binding == nullptr || field.node_case != PG_QUERY__NODE__NODE_STRING) return;
    for (const auto& [position, name] : list_current_columns(catalog_, *binding)) {
      const auto bound = binding->columns.find(position);
      if (bound == binding->columns.end() || bound->second != get_string(field) ||
          bound->second == name)
        continue;
      TokenCursor cursor = skip_call(*indirection.arg->func_call);
      while (cursor.peek_token().is_symbol(')')) cursor.skip_item();
      cursor.skip_symbol('.');
      const auto location = static_cast<int>(cursor.peek_token().text.begin() - text_.begin());
      replace_name(location, quote_identifier(name));
      renamed_fields_[location] = bound->second;
    }
  }

  // Gives `target` an alias if it may take its name from a renamed field, as through a cast.
  void keep_field_name(const PgQuery__ResTarget& target) {
    if (renamed_fields_.empty() || is_set(target.name)) return;
    TokenCursor cursor(text_, target.location);
    cursor.skip_output();
    const std::size_t end = cursor.get_offset();
    const std::string name = get_column_name(*target.val);
    if (std::any_of(renamed_fields_.lower_bound(target.location), renamed_fields_.lower_bound(end),
                    [&](const auto& field) { return field.second == name; })) {
      const bool needs_space = end < text_.size() && absl::ascii_isalpha(text_[end]);
      replacements_[{end, end}] = " AS " + quote_identifier(name) + (needs_space ? " " : "");
    }
  }

  // `cursor` is before `alias`, or where it would be. `name` is that of the range without one.
  void rewrite_alias(TokenCursor cursor, const PgQuery__Alias* alias, std::string_view name,
                     const ColumnNames& current, const ColumnNames& bound,
                     bool is_relation_renamed) {
    if (alias != nullptr) name = alias->aliasname;
    const std::vector<std::string> columns = list_column_aliases(
        current, bound,
        alias != nullptr ? NodeList(alias->colnames, alias->n_colnames) : NodeList());
    if (current.size() != bound.size()) changed_ranges_.emplace(name);
    if (columns.empty() && (alias != nullptr || !is_relation_renamed)) return;
    const std::size_t begin = cursor.get_offset();
    if (alias != nullptr) {
      cursor.skip_keyword("as");
      cursor.skip_item();
      if (alias->n_colnames != 0) cursor.skip_item();
    }
    std::string& text = replacements_[{begin, cursor.get_offset()}] =
        " AS " + quote_identifier(name);
    if (!columns.empty()) text += fmt::format(" ({})", fmt::join(columns, ", "));
  }

  // Returns none if the `written` aliases still suffice.
  std::vector<std::string> list_column_aliases(const ColumnNames& current, const ColumnNames& bound,
                                               NodeList written) {
    std::set<std::string> used_names = unqualified_names_;
    for (const auto& [position, name] : bound) used_names.insert(name);
    for (const std::string_view name : get_strings(written)) used_names.emplace(name);
    std::vector<std::string> aliases;
    std::size_t required_count = 0;
    std::size_t written_count = 0;
    for (const auto& [position, current_name] : current) {
      std::string name = current_name;
      if (bound.contains(position)) {
        name = written_count < written.size() ? get_string(*written[written_count++])
                                              : bound.at(position);
      } else if (has_merging_join_ || used_names.contains(name)) {
        do {
          name = fmt::format("unused_{}", ++unused_column_count_);
        } while (used_names.contains(name));
      }
      const std::size_t index = aliases.size();
      if (name != (index < written.size() ? get_string(*written[index]) : current_name))
        required_count = index + 1;
      aliases.push_back(quote_identifier(name));
    }
    if (required_count == 0 || written.empty()) aliases.resize(required_count);
    return aliases;
  }

  void rewrite_target(const PgQuery__RangeVar& relation, NodeList assigned_columns) {
    const RelationBinding* binding = replace_relation(relation);
    if (binding == nullptr) return;
    if (relation.alias == nullptr && is_renamed(relation, *binding)) {
      const std::size_t offset = skip_relation(relation).get_offset();
      replacements_[{offset, offset}] = " AS " + quote_identifier(relation.relname);
    }
    for (const auto& [position, name] : list_current_columns(catalog_, *binding)) {
      const auto bound = binding->columns.find(position);
      if (bound != binding->columns.end() && bound->second == name) continue;
      if (bound != binding->columns.end())
        renamed_columns_[{relation.location, bound->second}] = name;
      unbound_target_names_.insert(name);
      changed_ranges_.emplace(relation.alias != nullptr ? relation.alias->aliasname
                                                        : relation.relname);
    }
    rewrite_assigned_columns(relation.location, assigned_columns);
  }

  // Replaces the token at `cursor` if it is the old `name` of a column of the target at
  // `table_location`.
  void replace_target_column(int table_location, const char* name, TokenCursor cursor) {
    const auto renamed = renamed_columns_.find({table_location, name});
    if (renamed == renamed_columns_.end()) return;
    const std::string_view token = cursor.peek_token().text;
    replacements_[{token.begin() - text_.begin(), token.end() - text_.begin()}] =
        quote_identifier(renamed->second);
  }

  void rewrite_assigned_columns(int table_location, NodeList targets) {
    for (const Node* target : targets)
      replace_target_column(table_location, target->res_target->name,
                            TokenCursor(text_, target->res_target->location));
  }

  void rewrite_conflict_clause(int table_location, const PgQuery__OnConflictClause& clause) {
    rewrite_assigned_columns(table_location, {clause.target_list, clause.n_target_list});
    if (clause.infer == nullptr) return;
    // An element has no location. That of the clause is its opening parenthesis.
    TokenCursor cursor(text_, clause.infer->location + 1);
    for (const Node* element : NodeList(clause.infer->index_elems, clause.infer->n_index_elems)) {
      replace_target_column(table_location, element->index_elem->name, cursor);
      while (cursor.peek_token().kind != TokenKind::end && !cursor.skip_symbol(','))
        cursor.skip_item();
    }
  }

  std::string format_column(const ColumnUse& column, bool is_output) const {
    std::string text = column.range_name.empty() ? "" : quote_identifier(column.range_name) + '.';
    const auto renamed = renamed_columns_.find({column.table_location, column.name});
    if (renamed == renamed_columns_.end()) return text + quote_identifier(column.name);
    text += quote_identifier(renamed->second);
    return is_output ? text + " AS " + quote_identifier(column.name) : text;
  }

  std::string format_star(std::span<const ColumnUse> columns, bool is_output) const {
    std::vector<std::string> items;
    while (!columns.empty()) {
      // Only a star can select the columns of a subquery that have equal names.
      const ColumnUse& first = columns.front();
      const auto range = columns.first(std::min(first.range_column_count, columns.size()));
      const auto is_ambiguous = [&](const ColumnUse& column) {
        return std::ranges::count(range, column.name, &ColumnUse::name) > 1;
      };
      const bool needs_star = std::ranges::count(range, first.range_name, &ColumnUse::range_name) ==
                                  std::ssize(range) &&
                              std::ranges::any_of(range, is_ambiguous);
      items.push_back(needs_star ? quote_identifier(first.range_name) + ".*"
                                 : format_column(first, is_output));
      columns = columns.subspan(needs_star ? range.size() : 1);
    }
    return fmt::to_string(fmt::join(items, ", "));
  }

  void rewrite_reference(const PgQuery__ColumnRef& reference) {
    const int location = reference.location;
    if (location < 0) return;
    const bool is_output = unnamed_outputs_.contains(&reference);
    if (const auto star = references_.stars.find(location); star != references_.stars.end()) {
      // USING may have merged all the old columns of a range.
      const auto has_changed = [&](const std::string& range_name) {
        return changed_ranges_.contains(range_name);
      };
      if (has_merging_join_ ? !changed_ranges_.empty()
                            : std::ranges::any_of(star->second.range_names, has_changed))
        replace_name(location, format_star(star->second.columns, is_output));
    } else if (const auto column = references_.columns.find(location);
               column != references_.columns.end()) {
      const ColumnUse& use = column->second;
      // A schema cannot qualify an alias.
      if (renamed_columns_.contains({use.table_location, use.name}) ||
          unbound_target_names_.contains(use.name) || reference.n_fields > 2)
        replace_name(location, format_column(use, is_output));
    } else if (const auto parameter = references_.parameters.find(location);
               parameter != references_.parameters.end()) {
      const std::string name(get_string(*reference.fields[reference.n_fields - 1]));
      if (unbound_target_names_.contains(name))
        replace_name(location, format_column({name, parameter->second}, false));
    }
  }

  const Catalog& catalog_;
  std::string_view text_;
  const NameBindings& bindings_;
  const TextReferences& references_;

  std::set<std::string> unqualified_names_;
  bool has_merging_join_ =
      false;  // NATURAL or with an alias: every column name of its inputs matters.
  std::set<const PgQuery__ColumnRef*> unnamed_outputs_;
  std::set<const PgQuery__RangeVar*> locked_ranges_;

  std::set<std::string> changed_ranges_;  // Those for which a star would give other columns.
  std::set<std::string>
      unbound_target_names_;  // Of targets' columns, which the text must not find.
  std::map<std::pair<int, std::string>, std::string>
      renamed_columns_;                                // By target location and old name.
  std::map<std::size_t, std::string> renamed_fields_;  // Their old names, by location.
  std::size_t unused_column_count_ = 0;
  std::map<std::pair<std::size_t, std::size_t>, std::string> replacements_;  // By byte range.
};

}  // namespace

std::string rewrite_names(const Catalog& catalog, const ParsedStatement& parsed,
                          const NameBindings& bindings, const TextReferences& references,
                          std::string_view part) {
  return NameRewriter(catalog, parsed, bindings, references, part).rewrite_text(part);
}

ParsedStatement expand_table_commands(ParsedStatement parsed) {
  std::set<std::size_t> name_locations;
  for (const auto* select :
       list_messages<PgQuery__SelectStmt>(*parsed.node, pg_query__select_stmt__descriptor)) {
    // The grammar gives the star of this command no location.
    if (select->n_target_list == 1 && select->n_from_clause == 1 &&
        get_location(*select->target_list[0]) < 0 && get_location(*select->from_clause[0]) >= 0)
      name_locations.insert(get_location(*select->from_clause[0]));
  }
  if (name_locations.empty()) return parsed;
  std::string text;
  const char* copied_end = parsed.query.begin();
  std::string_view keyword;
  Lexer lexer(parsed.query);
  for (Token token = lexer.read_token(); token.kind != TokenKind::end; token = lexer.read_token()) {
    if (token.is_keyword("table")) keyword = token.text;
    if (!name_locations.contains(token.text.begin() - parsed.query.begin())) continue;
    text.append(std::exchange(copied_end, keyword.end()), keyword.begin()).append("SELECT * FROM");
  }
  return parse_query(text.append(copied_end, parsed.query.end())).front();
}

}  // namespace interlock::sql
