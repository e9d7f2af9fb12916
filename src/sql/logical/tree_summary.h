#pragma once

#include <absl/container/btree_set.h>

#include <vector>

#include "sql/logical/node_builder.h"

namespace interlock::sql {

// What a tree does, with all the subqueries that it evaluates.
struct TreeSummary {
  bool may_lock_existing_rows() const { return !scans.empty() || has_upsert; }

  ColumnSet free_columns;  // The columns and parameters that it uses and does not set.
  absl::btree_set<std::uint32_t> subqueries;
  absl::btree_set<std::uint32_t> free_tables;  // Those of an enclosing With or Recursion.
  std::vector<const logical::Scan*> scans;
  bool has_write = false;
  bool has_upsert = false;        // With DO UPDATE.
  bool has_side_effects = false;  // A write, or a volatile call of a routine or session function.
  bool has_routine_read = false;  // A VOLATILE routine reads a table or a system table.
  bool needs_gateway = false;     // A site cannot run it.
  bool uses_environment = false;
  bool reads_clock = false;
  bool observes_clock = false;  // It reads the clock outside its writes and its routines' bodies.
  // It has a volatile value that several rows of its first source share, such as (SELECT random()).
  // So it cannot run separately for each site or page of that source.
  bool shares_volatile_value = false;
};

TreeSummary summarize_tree(const LogicalPlan& plan, const LogicalNode& node);

// Returns the logical::Scan::statement_index that a scan of `summary` has, if one has any.
std::optional<std::uint32_t> find_statement_index(const TreeSummary& summary);

// Returns the first node below `node` that is not a Filter, a Project or, if `enters_joins`, a Join
// that streams its left input.
const LogicalNode& find_pipeline_source(const LogicalNode& node, bool enters_joins);

}  // namespace interlock::sql
