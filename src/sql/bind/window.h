#pragma once

#include <string_view>
#include <vector>

#include "sql/bind/bind_context.h"

namespace interlock::sql {

// A call with OVER.
struct WindowCall {
  // Appends the expressions that are evaluated for the rows of the window's input.
  void list_expressions(std::vector<Expression*>& expressions);

  logical::WindowFunction function;
  Type type;
  std::vector<Expression> partition_keys;
  std::vector<Expression> order_keys;
  std::vector<SortKey> order;  // SortKey::column is an index into `order_keys`.
};

// True for a function that is no aggregate and needs OVER, such as rank().
bool is_window_function(std::string_view name);

// Adds a Sort and a Window for each distinct partitioning and order in `calls`.
LogicalNode compute_windows(BindContext& context, LogicalNode input, std::vector<WindowCall> calls);

}  // namespace interlock::sql
