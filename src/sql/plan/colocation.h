#pragma once

#include <optional>
#include <vector>

#include "sql/logical/tree_summary.h"

namespace interlock::sql {

// Decides whether `root` gives the right rows when each site of `first_scan` runs it against its
// own rows alone. That is so if every other scan can only contribute rows of that site: its site
// column equals that of an earlier scan, or its site is known before the execution.
//
// Returns the latter sites as expressions over `free_columns`. Each must turn out to be the only
// site of `first_scan`. Returns nullopt if some scan may need any site. Without `first_scan`, they
// must all be one site.
std::optional<std::vector<Expression>> find_required_sites(const LogicalPlan& plan,
                                                           const LogicalNode& root,
                                                           const logical::Scan* first_scan,
                                                           const ColumnSet& free_columns);

}  // namespace interlock::sql
