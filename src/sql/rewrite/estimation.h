#pragma once

#include <span>

#include "sql/logical/node_builder.h"

// Rough predictions, from the sizes and indexes of tables, for choosing the order of joins.
namespace interlock::sql {

struct Estimate {
  double row_count = 1;
  double cost = 1;  // In rows read or hashed.
};

// Predicts one run of `node` under `conditions`. Their columns that `node` does not have count as
// known values, as those of the left row do for the right input of a join.
Estimate estimate_node(const LogicalNode& node, std::span<const Expression* const> conditions = {});

// Returns the Scan that `node` is, below any Filter and Project nodes, or nullptr. Only such an
// input of a join can be searched by key.
const logical::Scan* find_scan(const LogicalNode& node);

}  // namespace interlock::sql
