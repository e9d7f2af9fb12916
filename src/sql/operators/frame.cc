#include "sql/operators/frame.h"

#include <bit>

#include "base/stack_guard.h"
#include "sql/operators/subquery.h"
#include "sql/types/key_encoding.h"

namespace interlock::sql {
namespace {

// Rounds up by at most a sixteenth, so that writes of similar sizes can use each other's extents.
std::size_t get_extent_bytes(std::size_t byte_count) {
  const std::size_t step = std::max<std::size_t>(std::bit_floor(byte_count) / 16, 4096);
  return (byte_count + step - 1) / step * step;
}

}  // namespace

Frame::Frame(Row initial_values, Environment& environment, kv::QueryResources& resources,
             const SubqueryPlans* subqueries)
    : values(std::move(initial_values)),
      context_{values, values, environment, this},
      resources_(resources),
      subqueries_(subqueries) {}

void Frame::swap_plan_state(PlanState& other) {
  values.swap(other.values);
  std::swap(subqueries_, other.subqueries);
  states_.swap(other.states);
  context_.columns = context_.parameters = values;
}

Value Frame::evaluate_subquery(const Expression& subquery, const EvaluationContext& context) {
  check_stack_depth();
  const auto scope = add_later_work(*this, Continuation::more_rounds);
  const SubqueryPlan& plan = get_subquery(subquery.index);
  plan.start(*this, subquery, context);
  return plan.finish(*this);
}

void Frame::append_key(const ColumnIds& columns, std::string& key) const {
  for (const ColumnId column : columns) append_key_value(key, values[column]);
}

bool Frame::can_spill() {
  if (must_not_fail) return false;
  if (!temporary_file_) temporary_file_ = resources_.create_temporary_file();
  return temporary_file_ != nullptr;
}

std::uint64_t Frame::write_temporary(std::string_view bytes) {
  charge_row(bytes.size());
  const std::size_t extent_bytes = get_extent_bytes(bytes.size());
  std::vector<std::uint64_t>& offsets = free_offsets_[extent_bytes];
  if (offsets.empty())
    offsets.push_back(std::exchange(temporary_bytes_, temporary_bytes_ + extent_bytes));
  const std::uint64_t offset = offsets.back();
  offsets.pop_back();
  temporary_file_->write(offset, bytes);
  return offset;
}

void Frame::release_temporary(std::uint64_t offset, std::size_t byte_count) {
  free_offsets_[get_extent_bytes(byte_count)].push_back(offset);
}

void Frame::read_temporary(std::uint64_t offset, std::span<char> bytes) {
  temporary_file_->read(offset, bytes);
}

}  // namespace interlock::sql
