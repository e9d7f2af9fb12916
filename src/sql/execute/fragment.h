#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "sql/execute/program_definition.h"
#include "sql/execute/span_reader.h"
#include "sql/logical/logical_plan.h"

namespace interlock::sql {

// The part of a query that one site runs, against its own rows alone. The root is a pipeline that
// starts at a Scan, the first scan, and may end in one Sort or Group. So the site can pause at a
// key of that scan and keep no state: the gateway sorts or groups the pages again.
struct Fragment {
  // Returns the root, or the Sort below it. Since cluster version 5, Project nodes may follow the
  // Sort if the fragment has a limit and no pages.
  const LogicalNode& get_paged_root() const;
  // Returns null for a write.
  const logical::Scan* find_first_scan() const;

  LogicalPlan plan;
  ColumnIds parameters;  // The columns that the gateway supplies, in ascending order.
  // If the root is a Group: the columns of its partial rows, which are among the result's.
  ColumnIds partial_columns;
  // If set, the root may have any form, and never pauses. The site runs this update or delete on
  // each row of `target` that the root returns, with the result columns as parameters.
  struct Write {
    TableColumns target;
    ProgramDefinition definition;
  };
  std::optional<Write> write;
  // If set, the gateway has chosen the index, and supplies the spans. Never encoded.
  std::optional<ScanMethod> given_method;
};

// Appends an encoding of `fragment`, with only the subqueries that it evaluates.
void encode_fragment(const Fragment& fragment, std::string& output);

using TableFinder =
    absl::FunctionRef<std::shared_ptr<const Table>(std::uint64_t id, std::uint64_t version)>;
// Throws Error.
Fragment decode_fragment(std::string_view input, TableFinder find_table);

// A select program is the encoding of a fragment of one table that every release understands.
Fragment convert_to_fragment(std::shared_ptr<const Table> table, ProgramDefinition definition);

}  // namespace interlock::sql
