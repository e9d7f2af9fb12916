#pragma once

#include <string_view>

#include "kv/operation_executor.h"
#include "kv/query_resources.h"
#include "sql/execute/fragment.h"
#include "sql/execute/operation_format.h"
#include "sql/execute/plan_compiler.h"

namespace interlock::sql {

// A fragment as a site caches it. Immutable and thread-safe.
class CompiledFragment {
 public:
  // Throws Error.
  explicit CompiledFragment(const Fragment& fragment);

  // Returns the first page of the result. Throws Error.
  proto::OperationResult run(const proto::Operation& operation, kv::TransactionView& view,
                             kv::QueryResources& resources) const;

 private:
  CompiledPlan plan_;
  ColumnIds parameters_;
  ColumnIds result_columns_;
  ColumnId bound_column_ = 0;  // Holds Arguments::limit.
  bool has_given_spans_;
  bool is_grouped_;
};

}  // namespace interlock::sql
