#include "sql/jobs/batch_sizer.h"

#include <algorithm>

#include "kv/transaction_service.h"

namespace interlock::sql {
namespace {

constexpr std::size_t max_added_round_count = 24;
constexpr std::uint32_t batch_shrink_factor = 4;
// The other failures waste up to a transaction's deadline, and no success predicts them.
constexpr std::uint32_t costly_failure_growth_delay = 32;

bool is_round_limit_error(const Error& error) {
  return error.message == make_round_limit_error().message;
}

}  // namespace

Error make_round_limit_error() {
  return {error_code::serialization_failure, "the batch needs too many round trips"};
}

bool is_deadline_error(const Error& error) {
  return error.message == kv::make_deadline_error().message;
}

bool BatchSizer::is_caused_by_size(const Error& error) {
  return !error.is_raised && (error.code == error_code::program_limit_exceeded ||
                              error.code == error_code::out_of_memory || is_deadline_error(error) ||
                              is_round_limit_error(error));
}

std::uint32_t BatchSizer::limit_row_count(std::uint32_t row_count) const {
  return std::min(row_count, max_row_count_);
}

std::size_t BatchSizer::get_max_round_count() const {
  return max_added_round_count + 2 * single_row_round_count_;
}

std::optional<std::size_t> BatchSizer::get_round_limit(std::uint32_t row_count) const {
  if (limit_row_count(row_count) == 1) return std::nullopt;
  return get_max_round_count();
}

bool BatchSizer::record_failure(const Error& error, std::uint32_t row_count) {
  max_row_count_ = limit_row_count(std::max(row_count / batch_shrink_factor, 1U));
  if (is_round_limit_error(error)) return true;
  growth_delay_ = costly_failure_growth_delay;
  return row_count > 1;
}

void BatchSizer::record_success(std::size_t round_count) {
  if (max_row_count_ == 1) single_row_round_count_ = round_count;
  if (growth_delay_ != 0) {
    --growth_delay_;
  } else if (2 * round_count <= get_max_round_count() && max_row_count_ <= UINT32_MAX / 2) {
    max_row_count_ *= 2;
  }
}

}  // namespace interlock::sql
