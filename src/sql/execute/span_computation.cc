// The evaluation of an AccessPath for one execution.

#include <algorithm>

#include "base/error.h"
#include "sql/execute/access_path.h"
#include "sql/execute/exclusion.h"
#include "sql/types/array_format.h"

namespace interlock::sql {
namespace {

constexpr std::size_t max_span_bytes = std::size_t{256} << 20;

// Sorts `spans` and merges those that overlap.
void normalize_spans(KeySpans& spans, Environment& environment) {
  if (spans.size() < 2) return;
  const auto is_less = [&](const KeySpan& left, const KeySpan& right) {
    environment.charge_work(kv::Work(20));
    return left < right;
  };
  if (!std::ranges::is_sorted(spans, is_less)) std::ranges::sort(spans, is_less);
  auto* last = spans.begin();
  for (auto* next = last + 1; next != spans.end(); ++next) {
    if (next->begin == last->begin || next->begin < last->end) {
      if (next->end > last->end) last->end = std::move(next->end);
    } else if (++last != next) {
      *last = std::move(*next);
    }
  }
  spans.erase(last + 1, spans.end());
}

}  // namespace

void remove_visited_spans(KeySpans& spans, std::string_view last_key, bool is_descending) {
  const std::string boundary = is_descending ? std::string(last_key) : std::string(last_key) + '\0';
  const auto is_visited = [&](const KeySpan& span) {
    if (is_descending) return span.begin >= boundary;
    return span.is_point() ? span.begin < boundary : span.end <= boundary;
  };
  spans.erase(std::ranges::remove_if(spans, is_visited).begin(), spans.end());
  if (spans.empty()) return;
  if (!is_descending) spans.front().begin = std::max(spans.front().begin, boundary);
  if (is_descending) spans.back().end = std::min(spans.back().end, boundary);
}

bool SpanCollector::add_spans() {
  for (const KeyPattern& pattern : path_.patterns) {
    if (only_site_ != 0) {
      add_site(pattern, only_site_);
    } else if (pattern.site == nullptr) {
      for (const SiteId number : list_site_numbers()) add_site(pattern, number);
    } else {
      visit_values(*pattern.site, [&](const Value& site) {
        if (!site.is_null()) add_site(pattern, site.get_integer());
      });
    }
  }
  return true;
}

SpansBySite SpanCollector::take_spans() {
  for (SiteSpans& site : result_) normalize_spans(site.spans, context_.environment);
  return std::move(result_);
}

void SpanCollector::visit_values(const KeyCondition& condition,
                                 absl::FunctionRef<void(Value)> visitor) const {
  const auto visit_value = [&](Value value) { visitor(condition.convert_value(std::move(value))); };
  for (const Expression& expression : condition.values) {
    Value value = evaluate_expression(expression, context_);
    if (!condition.is_array) {
      visit_value(std::move(value));
    } else if (!value.is_null()) {
      visit_elements(value, visit_value);
    }
  }
}

std::optional<KeyBound> SpanCollector::evaluate_bound(const KeyConditionPointer& condition) const {
  if (condition == nullptr) return std::nullopt;
  const Expression& bound = condition->values.front();
  Value value = evaluate_expression(bound, context_);
  if (max_clock_time_ && reads_clock(bound)) {
    const ScopedClockTime later(context_.environment, *max_clock_time_);
    Value later_value = evaluate_expression(bound, context_);
    if ((compare_values(later_value, value) > 0) == condition->is_upper_bound())
      value = std::move(later_value);
  }
  return KeyBound{condition->convert_value(std::move(value)), condition->is_inclusive()};
}

// Returns the values that the site column can have.
SiteSet SpanCollector::list_site_numbers() const {
  // A site also has the entries of global keys that it has taken over from retired sites.
  if (path_.table->is_internal()) return SiteSet::from_count(max_site_count);
  return sites_ == nullptr ? SiteSet{local_site_} : sites_->list_sites(SiteRole::rows);
}

// Returns 0 if no site that counts has rows with `number` in their site column.
SiteId SpanCollector::find_site(std::int64_t number) const {
  if (sites_ == nullptr)
    return number == local_site_ || path_.table->is_internal() ? local_site_ : SiteId{};
  return only_site_ != 0 ? only_site_ : sites_->find_partition_site(*path_.table, number);
}

void SpanCollector::add_site(const KeyPattern& pattern, std::int64_t number) {
  const SiteId site = find_site(number);
  if (site == 0) return;
  const Value site_value(number);
  const EvaluationContext context{
      {&site_value, 1}, context_.parameters, context_.environment, context_.subqueries};
  for (const auto* conditions : {&path_.site_conditions, &pattern.site_conditions}) {
    for (const Expression& condition : *conditions) {
      if (!evaluate_condition(condition, context)) return;
    }
  }
  prefix_.resize(pattern.prefix.size());
  add_combinations(pattern, number, site, 0);
}

// Adds a span for each combination of the values of the prefix columns from `position` on.
void SpanCollector::add_combinations(const KeyPattern& pattern, std::int64_t number, SiteId site,
                                     std::size_t position) {
  for (; position < pattern.prefix.size(); ++position) {
    const KeyCondition* condition = pattern.prefix[position].get();
    if (condition == nullptr) {
      prefix_[position].set_integer(number);
    } else if (condition->has_one_value()) {
      prefix_[position] =
          condition->convert_value(evaluate_expression(condition->values.front(), context_));
    } else {
      return visit_values(*condition, [&](Value value) {
        prefix_[position] = std::move(value);
        add_combinations(pattern, number, site, position + 1);
      });
    }
  }
  const Index& index = path_.table->indexes[path_.index_position];
  if (const std::optional<Expression>& probe = pattern.overlap_probe) {
    for (auto& [begin, end] : list_overlap_ranges(
             index, prefix_, evaluate_expression(*probe, context_), !probe->type.is_range())) {
      add_span(site, KeySpan{std::move(begin), std::move(end)});
    }
    return;
  }
  add_span(site, make_key_span(index, prefix_, evaluate_bound(pattern.lower_bound),
                               evaluate_bound(pattern.upper_bound)));
}

void SpanCollector::add_span(SiteId site, std::optional<KeySpan> span) {
  context_.environment.charge_work(kv::Work(200));
  if (!span) return;
  byte_count_ += sizeof(KeySpan) + span->begin.size() + span->end.size();
  if (byte_count_ > max_span_bytes) {
    throw_error(error_code::program_limit_exceeded,
                "the keys that the statement names in table \"{}\" exceed {} MiB",
                path_.table->name, max_span_bytes >> 20);
  }
  auto* entry = std::ranges::lower_bound(result_, site, {}, &SiteSpans::site);
  if (entry == result_.end()) {
    (entry = &result_.emplace_back())->site = site;
  } else if (entry->site != site) {
    entry = result_.insert(entry, {site});
  }
  entry->spans.push_back(std::move(*span));
}

}  // namespace interlock::sql
