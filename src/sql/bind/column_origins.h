#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "sql/bind/bind_context.h"

// The source column, the modifier and the domain that PostgreSQL gives an expression.
// Expression::type has no domain, and its modifier only describes the values: lag(price) has the
// modifier of `price`, which must not restrict a later assignment to the record field that receives
// it.
namespace interlock::sql {

// Traces the outputs of one query to their sources, before the plan is rewritten.
class OriginTracer {
 public:
  // `query` must not change while the tracer is used. Without `traces_types`, only the relation and
  // the column of an origin are valid.
  OriginTracer(const BindContext& context, const LogicalNode& query, bool traces_types = true);

  ColumnOrigin trace_value(const Expression& value);
  // True if a traced value has used a column of an enclosing query.
  bool has_outer_column() const { return has_outer_column_; }

 private:
  void add_tree(const LogicalNode& node);
  ColumnOrigin trace_subquery(const Expression& value);
  ColumnOrigin trace_call(const Expression& call);
  ColumnOrigin trace_choices(std::span<const Expression* const> choices);
  ColumnOrigin trace_arguments(const Expression& value);
  ColumnOrigin trace_column(ColumnId column);
  ColumnOrigin trace_node(const LogicalNode& node, ColumnId column);
  ColumnOrigin trace_append(const logical::Append& append, std::size_t index,
                            std::size_t input_count);
  ColumnOrigin trace_result(const logical::Call& call, ColumnId column);

  const BindContext& context_;
  const bool traces_types_;
  bool has_outer_column_ = false;
  absl::flat_hash_map<ColumnId, const LogicalNode*> sources_;
  absl::flat_hash_map<ColumnId, const Expression*> values_;
  absl::flat_hash_map<std::uint32_t, const LogicalNode*> tables_;  // By table_index.
  absl::flat_hash_set<ColumnId> outer_join_columns_;
  absl::flat_hash_map<ColumnId, ColumnOrigin> origins_;
  absl::flat_hash_map<const logical::Call*, std::vector<ColumnOrigin>> results_;
};

// Returns the origin of each of `query.outputs`. For `traces_types`, see OriginTracer.
std::vector<ColumnOrigin> trace_column_origins(const BindContext& context, const BoundQuery& query,
                                               bool traces_types);

// Returns the stored name of the domain of a column of the table or view `stored_name`, or an empty
// string.
std::string find_column_domain_name(const BindContext& context, const std::string& stored_name,
                                    std::string_view column_name);

// Returns the Expression::origin_mark of a cast to `type_name`.
std::uint32_t get_cast_mark(const BindContext& context, const PgQuery__TypeName& type_name);

// True if the equal expressions `left` and `right` also have the same casts to their operands'
// types.
bool have_same_marks(const Expression& left, const Expression& right);

// A plan refers to an output that is a column by its id, without its origin_mark. So where types
// are traced, this makes a cast's node of each such mark that changes the origin.
void restore_casts(const BindContext& context, BoundQuery& query);

}  // namespace interlock::sql
