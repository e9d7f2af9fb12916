#include "sql/operators/frame.h"

#include "sql/operators/subquery.h"
#include "sql/types/key_encoding.h"

namespace interlock::sql {

Frame::Frame(Row initial_values, Environment& environment, kv::QueryResources& resources,
             const SubqueryPlans* subqueries)
    : values(std::move(initial_values)),
      context_{values, values, environment, this},
      resources_(resources),
      subqueries_(subqueries) {}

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
  temporary_file_->append(bytes);
  return std::exchange(temporary_bytes_, temporary_bytes_ + bytes.size());
}

void Frame::read_temporary(std::uint64_t offset, std::span<char> bytes) {
  temporary_file_->read(offset, bytes);
}

}  // namespace interlock::sql
