// The evaluation of an AccessPath for one execution.

#include <algorithm>

#include "sql/plan/access_path.h"

namespace interlock::sql {
namespace {

// Sorts `spans` and merges those that overlap.
void normalize_spans(absl::InlinedVector<KeySpan, 1>& spans) {
  if (spans.size() < 2) return;
  std::ranges::sort(spans);
  auto last = spans.begin();
  for (auto next = last + 1; next != spans.end(); ++next) {
    if (next->begin == last->begin || next->begin < last->end) {
      if (next->end > last->end) last->end = std::move(next->end);
    } else if (++last != next) {
      *last = std::move(*next);
    }
  }
  spans.erase(last + 1, spans.end());
}

class SpanCollector {
 public:
  SpanCollector(const AccessPath& path, const Execution& execution)
      : path_(path), index_(path.table->indexes[path.index_position]), execution_(execution) {}

  void add_pattern(const KeyPattern& pattern, std::span<const Value> outer_row) {
    outer_row_ = outer_row;
    const std::int64_t site_count = execution_.context.get_site_count();
    if (path_.table->fixed_site != 0) {
      add_site(pattern, path_.table->fixed_site);
    } else if (pattern.site == nullptr) {
      for (SiteId site = 1; site <= site_count; ++site) add_site(pattern, site);
    } else {
      for (const Expression& expression : pattern.site->values) {
        const Value site = evaluate(*pattern.site, expression);
        if (!site.is_null() && site.get_integer() >= 1 && site.get_integer() <= site_count) {
          add_site(pattern, static_cast<SiteId>(site.get_integer()));
        }
      }
    }
  }

  SpansBySite take_spans() {
    for (SiteSpans& site : result_) normalize_spans(site.spans);
    return std::move(result_);
  }

 private:
  Value evaluate(const KeyCondition& condition, const Expression& expression) const {
    return condition.convert_value(execution_.evaluate(expression, outer_row_));
  }

  std::optional<KeyBound> evaluate_bound(const KeyConditionPointer& condition) const {
    if (condition == nullptr) return std::nullopt;
    return KeyBound{evaluate(*condition, condition->values.front()), condition->is_inclusive()};
  }

  void add_site(const KeyPattern& pattern, SiteId site) {
    const Value site_value(site);
    if (!execution_.evaluate_all(path_.site_conditions, {&site_value, 1})) return;
    prefix_.resize(pattern.prefix.size());
    add_combinations(pattern, site, 0);
  }

  // Adds a span for each combination of the values of the prefix columns from `position` on.
  void add_combinations(const KeyPattern& pattern, SiteId site, std::size_t position) {
    if (position == pattern.prefix.size()) {
      add_span(site, make_key_span(index_, prefix_, evaluate_bound(pattern.lower_bound),
                                   evaluate_bound(pattern.upper_bound)));
    } else if (const KeyConditionPointer& condition = pattern.prefix[position]) {
      for (const Expression& expression : condition->values) {
        prefix_[position] = evaluate(*condition, expression);
        add_combinations(pattern, site, position + 1);
      }
    } else {
      prefix_[position].set_integer(site);
      add_combinations(pattern, site, position + 1);
    }
  }

  void add_span(SiteId site, std::optional<KeySpan> span) {
    execution_.budget.add_bytes(sizeof(KeySpan) +
                                (span ? span->begin.size() + span->end.size() : 0));
    if (!span) return;
    auto entry = std::ranges::lower_bound(result_, site, {}, &SiteSpans::site);
    if (entry == result_.end() || entry->site != site) entry = result_.insert(entry, {site});
    entry->spans.push_back(std::move(*span));
  }

  const AccessPath& path_;
  const Index& index_;
  const Execution& execution_;
  std::span<const Value> outer_row_;
  absl::InlinedVector<Value, 4> prefix_;

  SpansBySite result_;
};

}  // namespace

SpansBySite AccessPath::compute_spans(const Execution& execution,
                                      std::span<const Row> outer_rows) const {
  SpanCollector collector(*this, execution);
  for (const Row& outer_row : outer_rows) {
    for (const KeyPattern& pattern : patterns) collector.add_pattern(pattern, outer_row);
  }
  return collector.take_spans();
}

}  // namespace interlock::sql
