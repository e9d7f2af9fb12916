#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>

#include "kv/operation_executor.h"
#include "sql/execute/access_path.h"
#include "sql/execute/span_reader.h"
#include "sql/operators/grouping.h"
#include "sql/operators/join.h"

namespace interlock::sql {

// The frame of a fragment at its site.
class SiteFrame final : public Frame {
 public:
  SiteFrame(Row initial_values, Environment& environment, kv::QueryResources& resources,
            const SubqueryPlans& subqueries, kv::TransactionView& transaction_view)
      : Frame(std::move(initial_values), environment, resources, &subqueries),
        view(transaction_view) {}

  kv::TransactionView& view;
  std::int64_t site = 0;
  // These concern the fragment's first scan, which alone can pause.
  std::span<const KeySpan> given_spans;
  std::string_view start_key;  // It continues after this key, unless that is empty.
  std::string resume_key;
  std::uint64_t missing_row_count = no_row_limit;  // Until the result has reached its limit.
};

struct ScanPlan {
  TableColumns columns;
  std::vector<bool> is_needed;  // By position.
  ScanMethod method;
  std::vector<Expression> conditions;  // Localized.
  std::optional<AccessPath> path;      // If absent, the spans are SiteFrame::given_spans.
  std::shared_ptr<const KeyLookup> lookup;
  bool refuses_waits = false;
  bool is_first_scan = false;
  bool ends_at_result_limit = false;  // No operator above it needs all of its rows.
};

OperatorPointer make_table_scan(ScanPlan plan);
// Locks the row of `table` in each row of `input`, whose scan peeks and decodes all columns. It
// omits a row that another transaction has locked, or that has changed since the scan.
OperatorPointer make_row_claim(OperatorPointer input, TableColumns table, kv::Access access);
// As make_grouping() over make_table_scan(), but on several threads while there are few groups.
// `group` returns partial rows and has no subquery, and `scan` reads the given spans.
OperatorPointer make_grouping_scan(ScanPlan scan, GroupPlan group);

}  // namespace interlock::sql
