#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "sql/catalog/descriptors.h"
#include "sql/catalog/site_map.h"
#include "sql/execute/key_condition.h"
#include "sql/execute/key_span.h"
#include "sql/expression/evaluator.h"
#include "sql/logical/logical_plan.h"

// The expressions here are localized: see localize_columns().
namespace interlock::sql {

// Makes each column of `table` its position in the table, and every other column a parameter.
void localize_columns(Expression& expression, const TableColumns& table);

// Sorted and disjoint.

struct SiteSpans {
  bool operator==(const SiteSpans&) const = default;

  SiteId site{};
  KeySpans spans;
};

// Ordered by site.
using SpansBySite = absl::InlinedVector<SiteSpans, 1>;

// Removes the keys that a scan has passed once it has visited `last_key`.
void remove_visited_spans(KeySpans& spans, std::string_view last_key, bool is_descending);

using KeyConditionPointer = std::shared_ptr<const KeyCondition>;

// The keys of one index that one conjunction of conditions selects.
struct KeyPattern {
  KeyConditionPointer site;  // Null for every site.
  // Equalities on the index's leading columns. Null stands for the site column.
  std::vector<KeyConditionPointer> prefix;
  KeyConditionPointer lower_bound;
  KeyConditionPointer upper_bound;
  std::vector<Expression> site_conditions;  // As those of AccessPath, for this pattern alone.
  // For an exclusion constraint: a range that the rows overlap, or an element that they contain.
  // `prefix` then has all other columns. The filter tests the condition again.
  std::optional<Expression> overlap_probe;
};

// How a statement finds its rows in one table: the sites, the index and the keys. Immutable.
struct AccessPath {
  bool selects_unique_keys() const;  // Each of its spans has at most one row.
  bool selects_one_key() const;      // It also has at most one span, at one site.
  bool has_clock_in_spans() const;

  std::shared_ptr<const Table> table;
  std::uint32_t index_position = 0;
  std::vector<KeyPattern> patterns;  // The union of these.
  // The conditions that need only the site column, which is their column 0.
  std::vector<Expression> site_conditions;
  std::optional<Expression> filter;  // The conditions that the spans do not imply.
  bool is_ordered = false;           // Within a site, the scan has the requested order.
  bool is_descending = false;
  int score = 0;  // Greater for a path that is expected to read fewer rows.
};

// What knowing the site adds to AccessPath::score.
inline constexpr int site_score = 4;

struct AccessRequest {
  std::shared_ptr<const Table> table;
  std::vector<Expression> conditions;
  // The path may use these to narrow its keys, or ignore them: the caller tests them again.
  std::vector<Expression> optional_conditions;
  std::vector<SortKey> order;         // SortKey::column is a column of the table.
  bool tests_all_conditions = false;  // Also those that the spans imply.
  bool prefers_order = false;  // The scan may end early, so the order is worth another index.
};

// Chooses by rule, without statistics: a whole unique key, else the longest prefix, else a range.
AccessPath choose_access_path(AccessRequest request);

// Evaluates a path for one execution. The arguments must outlive it. Methods throw Error.
class SpanCollector {
 public:
  // Considers all of `sites`, or only `local_site` if that is null. It chooses the copy of a
  // replicated table at `local_site`.
  SpanCollector(const AccessPath& path, const EvaluationContext& context, const SiteReader* sites,
                SiteId local_site)
      : path_(path),
        context_(context),
        sites_(sites),
        local_site_(local_site),
        only_site_(path.table->get_only_site(local_site)) {}

  // Widens the bounds that read the clock, so that they hold from now until `time`.
  void set_max_clock_time(std::int64_t time) { max_clock_time_ = time; }
  // Adds the spans for the current values of the parameters. Returns true.
  bool add_spans();
  SpansBySite take_spans();

 private:
  void visit_values(const KeyCondition& condition, absl::FunctionRef<void(Value)> visitor) const;
  std::optional<KeyBound> evaluate_bound(const KeyConditionPointer& condition) const;
  SiteSet list_site_numbers() const;
  SiteId find_site(std::int64_t number) const;
  void add_site(const KeyPattern& pattern, std::int64_t number);
  void add_combinations(const KeyPattern& pattern, std::int64_t number, SiteId site,
                        std::size_t position);
  void add_span(SiteId site, std::optional<KeySpan> span);

  const AccessPath& path_;
  const EvaluationContext& context_;
  const SiteReader* sites_;
  SiteId local_site_;
  SiteId only_site_;
  std::optional<std::int64_t> max_clock_time_;
  absl::InlinedVector<Value, 4> prefix_;
  SpansBySite result_;
  std::size_t byte_count_ = 0;
};

}  // namespace interlock::sql
