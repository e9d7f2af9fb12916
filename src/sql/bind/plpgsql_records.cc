#include "sql/bind/plpgsql_records.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <iterator>
#include <limits>
#include <span>
#include <string_view>

#include "base/error.h"
#include "sql/bind/plpgsql_expressions.h"
#include "sql/expression/expression_builder.h"

namespace interlock::sql {
namespace {

using procedure::Step;
using procedure::StepKind;

constexpr int unassigned_layout = 0;
constexpr int min_layout = std::numeric_limits<int>::min();

constexpr std::size_t max_variant_count = 1000;
constexpr std::size_t max_loop_pass_count = 32;
constexpr std::size_t max_bound_statement_count = 50'000;

void check_limit(std::size_t count, std::size_t limit, std::string_view limit_name) {
  if (count <= limit) return;
  throw_error(error_code::statement_too_complex,
              "the routine's records receive too many different row types: {}={}", limit_name,
              limit);
}

Expression make_layout_constant(int number) {
  return make_constant(Value(number), TypeId::integer);
}

bool have_same_values(const std::vector<Variable>& left, const std::vector<Variable>& right) {
  return std::ranges::equal(left, right, {}, &Variable::value, &Variable::value);
}

bool has_same_declaration(const Variable& left, const Variable& right) {
  return left.value == right.value && left.modifier == right.modifier &&
         left.domain == right.domain;
}

}  // namespace

TrackedRecord& RecordTracker::declare_record(const plpgsql::Statement& declaration,
                                             Expression layout_number) {
  const auto [entry, is_new] = records_.try_emplace(
      &declaration, TrackedRecord{this, records_.size(), std::move(layout_number)});
  for (int depth = 1; is_new && depth <= loop_depth_; ++depth)
    layouts_.insert({entry->second.id, -depth});
  return entry->second;
}

void RecordTracker::assign_fields(TrackedRecord& record, std::vector<Variable> fields) {
  const auto layout = std::ranges::find_if(record.layouts, [&](const auto& other_fields) {
    return std::ranges::equal(fields, other_fields, has_same_declaration);
  });
  const auto number = static_cast<int>(layout - record.layouts.begin());
  if (layout == record.layouts.end()) record.layouts.push_back(std::move(fields));
  layouts_.erase(layouts_.lower_bound({record.id, min_layout}),
                 layouts_.lower_bound({record.id + 1, min_layout}));
  layouts_.insert(assignments_.emplace_back(record.id, number));
}

Step RecordTracker::make_layout_assignment(const TrackedRecord& record) const {
  const std::vector<int> numbers = list_layouts(record);
  return make_assignment(record.layout_number,
                         make_layout_constant(numbers.empty() ? unassigned_layout : numbers[0]));
}

const std::vector<Variable>& RecordTracker::get_assigned_fields(const TrackedRecord& record) const {
  const std::vector<int> numbers = list_layouts(record);
  return record.layouts[numbers.empty() ? unassigned_layout : numbers[0]];
}

void RecordTracker::allow_unassigned(const TrackedRecord& record) {
  layouts_.insert(assignments_.emplace_back(record.id, unassigned_layout));
}

bool RecordTracker::may_be_unassigned(const TrackedRecord& record) const {
  return layouts_.contains({record.id, unassigned_layout});
}

std::vector<int> RecordTracker::list_layouts(const TrackedRecord& record) const {
  std::vector<int> numbers;
  std::transform(layouts_.upper_bound({record.id, unassigned_layout}),
                 layouts_.lower_bound({record.id + 1, min_layout}), std::back_inserter(numbers),
                 [](const RecordLayout& layout) { return layout.second; });
  return numbers;
}

std::vector<Variable>& RecordTracker::select_layout(TrackedRecord& record,
                                                    bool needs_declarations) {
  const auto first_loop = layouts_.lower_bound({record.id, min_layout});
  const auto last_loop = layouts_.lower_bound({record.id, unassigned_layout});
  read_layouts_.insert(first_loop, last_loop);
  const std::vector<int> numbers = list_layouts(record);
  is_layout_uncertain_ |= first_loop != last_loop || numbers.empty() || record.layouts.size() > 2;
  Selection selection{&record};
  for (const int number : numbers) {
    const auto candidate = std::ranges::find_if(selection.candidates, [&](const auto& others) {
      return !needs_declarations &&
             have_same_values(record.layouts[others[0]], record.layouts[number]);
    });
    if (candidate != selection.candidates.end()) {
      candidate->push_back(number);
    } else {
      selection.candidates.push_back({number});
    }
  }
  if (selection.candidates.size() > 1)
    apply_selection(selections_.emplace_back(std::move(selection)));
  return record.layouts[numbers.empty() ? unassigned_layout : numbers[0]];
}

void RecordTracker::apply_selection(const Selection& selection) {
  for (std::size_t index = 0; index < selection.candidates.size(); ++index) {
    if (index == selection.index) continue;
    for (const int number : selection.candidates[index])
      layouts_.erase({selection.record->id, number});
  }
}

// The first candidate also covers an unassigned record, whose layout number is arbitrary.
Expression RecordTracker::make_condition(const Selection& selection) {
  const auto make_test = [&](const std::vector<int>& numbers) {
    std::vector<Expression> constants;
    std::ranges::transform(numbers, std::back_inserter(constants), make_layout_constant);
    return make_in_list(selection.record->layout_number, std::move(constants));
  };
  if (selection.index != 0) return make_test(selection.candidates[selection.index]);
  std::vector<Expression> tests;
  std::ranges::transform(std::span(selection.candidates).subspan(1), std::back_inserter(tests),
                         make_test);
  return make_not(make_or(std::move(tests)));
}

void RecordTracker::bind_variants(Steps& steps, std::uint32_t label,
                                  absl::FunctionRef<void(Steps&)> bind) {
  std::vector<Selection> outer_selections = std::exchange(selections_, {});
  const absl::Cleanup restore_selections = [&] {
    selections_ = std::move(outer_selections);
    is_layout_uncertain_ = false;
  };
  Step variants{.kind = StepKind::block, .label = label};
  Layouts results;
  do {
    check_limit(variants.body.size() + 1, max_variant_count, "max_variant_count");
    check_limit(++bound_statement_count_, max_bound_statement_count, "max_bound_statement_count");
    is_layout_uncertain_ = false;
    Steps body;
    bind_branch(results, [&] {
      for (const Selection& selection : selections_) apply_selection(selection);
      bind(body);
    });
    if (selections_.empty()) {
      std::ranges::move(body, std::back_inserter(steps));
      break;
    }
    std::vector<Expression> conditions;
    std::ranges::transform(selections_, std::back_inserter(conditions), make_condition);
    body.push_back({.kind = StepKind::exit, .label = label});
    variants.body.push_back(make_branch(make_and(std::move(conditions)), std::move(body)));
    // Advances to the next combination, depth first.
    while (!selections_.empty() &&
           ++selections_.back().index == selections_.back().candidates.size())
      selections_.pop_back();
  } while (!selections_.empty());
  if (!variants.body.empty()) steps.push_back(std::move(variants));
  layouts_ = std::move(results);
}

Steps RecordTracker::bind_iterations(absl::FunctionRef<void(Steps&)> bind) {
  const int loop_layout = -++loop_depth_;
  const absl::Cleanup leave_loop = [&] { --loop_depth_; };
  for (std::size_t pass_count = 1;; ++pass_count) {
    check_limit(pass_count, max_loop_pass_count, "max_loop_pass_count");
    const Region region = begin_region();
    for (std::size_t id = 0; id < records_.size(); ++id) {
      layouts_.insert({id, loop_layout});
      read_layouts_.erase({id, loop_layout});
    }
    Steps body;
    bind(body);
    merge_region(region);
    const auto is_covered = [&](const RecordLayout& layout) {
      return region.layouts.contains(layout) ||
             !read_layouts_.contains({layout.first, loop_layout});
    };
    if (std::ranges::all_of(layouts_, is_covered)) return body;
  }
}

void RecordTracker::bind_branch(Layouts& results, absl::FunctionRef<void()> bind) {
  Layouts initial_layouts = layouts_;
  bind();
  results.merge(std::exchange(layouts_, std::move(initial_layouts)));
}

void RecordTracker::merge_region(const Region& region) {
  layouts_ = region.layouts;
  const auto assigned = std::span(assignments_).subspan(region.assignment_count);
  layouts_.insert(assigned.begin(), assigned.end());
}

}  // namespace interlock::sql
