#include "sql/logical/referential_action.h"

#include <utility>

#include "sql/expression/expression_builder.h"

namespace interlock::sql {

bool has_action(const ForeignKey& key, bool is_delete) {
  const ReferentialAction action = is_delete ? key.delete_action : key.update_action;
  return action != ReferentialAction::no_action && action != ReferentialAction::restrict;
}

std::vector<Assignment> make_action_assignments(const Table& child, const Table& parent,
                                                const ForeignKey& key, bool is_delete,
                                                ColumnId first_parameter) {
  const ReferentialAction action = is_delete ? key.delete_action : key.update_action;
  std::vector<Assignment> assignments;
  if (is_delete && action == ReferentialAction::cascade) return assignments;
  const auto& columns =
      is_delete && !key.cleared_columns.empty() ? key.cleared_columns : key.columns;
  for (std::uint32_t index = 0; index < columns.size(); ++index) {
    const Column& column = child.columns[columns[index]];
    Expression value = make_constant({}, column.type);
    if (action == ReferentialAction::cascade) {
      value = make_cast(
          make_parameter(first_parameter + index, parent.columns[key.parent_columns[index]].type),
          column.type, CastContext::assignment);
    } else if (action == ReferentialAction::set_default && column.default_value) {
      value = *column.default_value;
    }
    assignments.push_back({columns[index], std::move(value)});
  }
  return assignments;
}

}  // namespace interlock::sql
