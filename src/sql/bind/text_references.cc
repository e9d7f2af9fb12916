#include "sql/bind/text_references.h"

#include <algorithm>

#include "sql/bind/bind_context.h"

namespace interlock::sql {

TextReferences::ColumnUse TextReferences::describe_column(const Scope& scope,
                                                          const ScopeColumn& column) const {
  const auto is_same = [&](const ScopeColumn& other) {
    return other.name == column.name && other.value == column.value;
  };
  for (const ScopeRange& range : scope.ranges) {
    if (std::ranges::none_of(range.columns, is_same)) continue;
    const auto location = table_locations.find(range.first_column);
    return {column.name, range.name, range.columns.size(),
            range.table != nullptr && location != table_locations.end() ? location->second : -1};
  }
  return {column.name};
}

void TextReferences::add_star(int location, const Scope& scope, const ScopeRange* range) {
  Star& star = stars[location] = {};
  for (const ScopeRange& candidate : scope.ranges) {
    if (range == nullptr || range == &candidate) star.range_names.push_back(candidate.name);
  }
  for (const ScopeColumn& column : range != nullptr ? range->columns : scope.columns)
    star.columns.push_back(describe_column(scope, column));
}

TextReferences collect_references(const BindContext& context, const NameBindings& bindings,
                                  absl::FunctionRef<void(BindContext&)> bind_text) {
  TextReferences references;
  BindContext nested = context.make_nested("stored text", &bindings);
  nested.text_references = &references;
  try {
    bind_text(nested);
  } catch (const Error& error) {
    if (error.code.starts_with("57") || error.is_retryable()) throw;
  }
  return references;
}

}  // namespace interlock::sql
