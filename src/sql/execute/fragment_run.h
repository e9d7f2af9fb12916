#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "kv/operation_executor.h"
#include "kv/query_resources.h"
#include "sql/execute/fragment.h"
#include "sql/execute/operation_format.h"
#include "sql/execute/plan_compiler.h"
#include "sql/execute/program_run.h"
#include "sql/execute/table_scan.h"

namespace interlock::sql {

// A fragment as a site caches it. Immutable and thread-safe.
class CompiledFragment {
 public:
  // Throws Error.
  explicit CompiledFragment(const Fragment& fragment);

  // Returns the first page of the result. `clock` is as for decode_arguments(). Throws Error.
  proto::OperationResult run(const kv::OperationView& operation, kv::TransactionView& view,
                             kv::QueryResources& resources, SiteId storing_site,
                             const Clock* clock) const;
  const std::optional<DecodedProgram>& get_write() const { return write_; }

 private:
  proto::OperationResult run_plan(const kv::OperationView& operation, kv::TransactionView& view,
                                  kv::QueryResources& resources, SiteId storing_site,
                                  const Clock* clock) const;
  std::vector<KeyValue> collect_targets(SiteFrame& frame) const;
  proto::OperationResult write_targets(std::vector<KeyValue> targets, DecodedArguments& arguments,
                                       kv::TransactionView& view, SiteId storing_site) const;

  CompiledPlan plan_;
  std::optional<DecodedProgram> write_;
  ColumnId first_written_column_ = 0;
  ColumnIds parameters_;
  ColumnIds result_columns_;
  std::vector<std::string> replicated_key_prefixes_;
  ColumnId bound_column_ = 0;  // Holds Arguments::limit.
  bool has_given_spans_;
  bool is_grouped_;
};

}  // namespace interlock::sql
