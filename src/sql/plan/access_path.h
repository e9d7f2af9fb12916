#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "sql/catalog/descriptors.h"
#include "sql/execute/key_span.h"
#include "sql/plan/key_condition.h"
#include "sql/plan/plan_node.h"

namespace interlock::sql {

struct SiteSpans {
  SiteId site = 0;
  absl::InlinedVector<KeySpan, 1> spans;
};

// Ordered by site. The spans of each site are sorted and disjoint.
using SpansBySite = absl::InlinedVector<SiteSpans, 1>;

using KeyConditionPointer = std::shared_ptr<const KeyCondition>;

// The keys of one index that one conjunction of conditions selects.
struct KeyPattern {
  KeyConditionPointer site;  // Null for every site.
  // Equalities on the index's leading columns. Null stands for the site column.
  std::vector<KeyConditionPointer> prefix;
  KeyConditionPointer lower_bound;
  KeyConditionPointer upper_bound;
};

// How a statement finds its rows in one table: the sites, the index and the keys. Immutable.
struct AccessPath {
  // Returns the spans for all of `outer_rows`. Without a join, that is one empty row.
  SpansBySite compute_spans(const Execution& execution, std::span<const Row> outer_rows) const;

  std::shared_ptr<const Table> table;
  std::uint32_t index_position = 0;
  std::vector<KeyPattern> patterns;  // The union of these.
  // The conditions that need only the site column, which is their column 0.
  std::vector<Expression> site_conditions;
  std::optional<Expression> filter;  // The conditions that the spans do not imply.
  bool is_ordered = false;           // The index has the requested order, or its reverse.
  int score = 0;                     // Greater for a path that is expected to read fewer rows.
};

struct AccessRequest {
  std::shared_ptr<const Table> table;
  std::vector<Expression> conditions;
  // Conditions on the outer row of a join. The path may ignore them: the join checks them again.
  std::vector<KeyCondition> lookup_conditions;
  // The order that lets a LIMIT end the scan. SortKey::column is a column of the table.
  std::vector<SortKey> order;
};

// Chooses by rule, without statistics: a whole unique key, else the longest prefix, else a range.
AccessPath choose_access_path(AccessRequest request);

}  // namespace interlock::sql
