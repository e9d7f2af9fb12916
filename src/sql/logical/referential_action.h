#pragma once

#include <vector>

#include "sql/logical/logical_plan.h"

namespace interlock::sql {

// True if a deletion, or else an update, of a parent's key makes `key` write the children.
bool has_action(const ForeignKey& key, bool is_delete);

// Returns the assignments of that action, or none if it deletes the children. The parent's new key
// is in the parameters from `first_parameter` on.
std::vector<Assignment> make_action_assignments(const Table& child, const Table& parent,
                                                const ForeignKey& key, bool is_delete,
                                                ColumnId first_parameter);

}  // namespace interlock::sql
