#pragma once

#include <vector>

#include "sql/logical/node_builder.h"

namespace interlock::sql {

// One input of a set of joins that can be reordered.
struct JoinInput {
  LogicalNode node;
  // How it joins the inputs before it. An input that is not `inner` has its own conditions, and
  // must follow all the inputs whose columns they use.
  logical::JoinKind kind = logical::JoinKind::inner;
  Conditions conditions;
};

// Joins and filters as a list of inputs and a list of conditions. The first input is `inner`.
struct JoinGraph {
  std::vector<JoinInput> inputs;
  Conditions conditions;
};

// True if `node` is a join, or a filter, whose parts can become those of a JoinGraph.
bool is_reorderable(const LogicalNode& node);

// Adds the joins and filters at the top of `node` to `graph`. An outer join becomes an inner one if
// a condition of the graph rejects its rows of NULLs.
void add_to_graph(LogicalNode node, JoinGraph& graph);

// Adds b = $1 wherever a = $1 and a = b are known, so that each scan can choose its keys and sites.
void derive_constants(const LogicalPlan& plan, JoinGraph& graph);

}  // namespace interlock::sql
