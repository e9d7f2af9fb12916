#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>

#include "sql/bind/bind_context.h"

// The modifier and the domain that PostgreSQL gives an expression. Expression::type has no domain,
// and its modifier only describes the values: lag(price) has the modifier of `price`, which must
// not restrict a later assignment to the record field that receives it.
namespace interlock::sql {

struct DeclaredType {
  std::int32_t modifier = -1;
  std::shared_ptr<const UserType> domain;  // Only one that restricts_values().
  // The values come from `domain`, but a removed cast may have given them its base type.
  bool may_be_base_type = false;
};

// Traces the outputs of one query to their sources.
class DeclaredTypeFinder {
 public:
  // `query` must not change while the finder is used.
  DeclaredTypeFinder(const BindContext& context, const LogicalNode& query);

  DeclaredType find_type(const Expression& value);

 private:
  void add_tree(const LogicalNode& node);
  DeclaredType find_column_type(ColumnId column);
  DeclaredType find_node_type(const LogicalNode& node, ColumnId column);
  DeclaredType find_append_type(const logical::Append& append, std::size_t index,
                                std::size_t input_count);
  DeclaredType find_result_type(const logical::Call& call, ColumnId column);
  DeclaredType find_call_type(const Expression& call);
  DeclaredType find_merged_type(std::span<const Expression> values);

  const BindContext& context_;
  absl::flat_hash_map<ColumnId, const LogicalNode*> sources_;
  absl::flat_hash_map<ColumnId, const Expression*> values_;
  absl::flat_hash_map<std::uint32_t, const LogicalNode*> tables_;  // By table_index.
  absl::flat_hash_map<ColumnId, DeclaredType> column_types_;
};

// The binder removes a cast to an operand's own Type. In a routine, this puts it back into each
// output of `query` whose DeclaredType it may change. `sources` has the syntax of each output.
void restore_casts(const BindContext& context, std::span<const Node* const> sources,
                   BoundQuery& query);

}  // namespace interlock::sql
