#include "sql/session/merged_round.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "kv/error_conversion.h"
#include "sql/execute/operation_format.h"

namespace interlock::sql {

MergedRound::Range MergedRound::add_operations(SiteOperations operations) {
  constexpr std::size_t typical_operation_count = 16;
  if (positions_.empty()) positions_.reserve(typical_operation_count);
  const std::size_t begin = positions_.size();
  for (auto& [site, operation, is_secondary] : operations) {
    int part_index = 0;
    while (part_index < round_.parts_size() && round_.parts(part_index).site() != site) {
      ++part_index;
    }
    if (part_index == round_.parts_size()) round_.add_parts()->set_site(site);
    proto::Part& part = *round_.mutable_parts(part_index);
    positions_.push_back({part_index, part.operations_size()});
    is_paged_ = is_paged_ || operation.page_bytes() != 0;
    samples_clock_ = samples_clock_ || operation.samples_clock();
    if (operation.program().starts_with(static_cast<char>(Opcode::change_catalog))) {
      round_.set_is_schema_change(true);
    }
    *part.add_operations() = std::move(operation);
  }
  return {begin, positions_.size()};
}

void MergedRound::mark_write_statement(Range range) {
  ++write_statement_count_;
  for (std::size_t index = range.begin; index < range.end; ++index) {
    const auto [part_index, operation_index] = positions_[index];
    auto& numbers = *round_.mutable_parts(part_index)->mutable_write_statement_numbers();
    numbers.Resize(operation_index + 1, 0);
    numbers[operation_index] = write_statement_count_;
  }
}

void MergedRound::disable_paging() {
  if (!std::exchange(is_paged_, false)) return;
  for (proto::Part& part : *round_.mutable_parts()) {
    for (proto::Operation& operation : *part.mutable_operations()) operation.clear_page_bytes();
  }
}

Result<OperationResults> MergedRound::take_results(Range range, proto::RoundResult& result) const {
  OperationResults results;
  results.reserve(range.end - range.begin);
  for (std::size_t index = range.begin; index < range.end; ++index) {
    const auto [part_index, operation_index] = positions_[index];
    proto::PartResult& part = *result.mutable_parts(part_index);
    if (operation_index >= part.results_size()) {
      CHECK(part.has_error());
      return kv::decode_error(part.error());
    }
    results.push_back(std::move(*part.mutable_results(operation_index)));
  }
  return results;
}

void send_round(kv::Transaction& transaction, proto::Round round,
                std::function<void(Result<proto::RoundResult>)> on_result) {
  if (!round.is_schema_change() || !round.commit() || round.parts_size() < 2)
    return transaction.run_round(std::move(round), std::move(on_result));
  proto::Round commit_round;
  commit_round.set_commit(true);
  commit_round.set_record_outcome(round.record_outcome());
  round.set_commit(false);
  transaction.run_round(std::move(round), [&transaction, commit_round,
                                           on_result = std::move(on_result)](
                                              const Result<proto::RoundResult>& result) {
    if (!result.has_value() || std::ranges::any_of(result->parts(), &proto::PartResult::has_error))
      return on_result(result);
    transaction.run_round(commit_round,
                          [result, on_result](const Result<proto::RoundResult>& outcome) {
                            on_result(outcome.has_value() ? result : outcome);
                          });
  });
}

}  // namespace interlock::sql
