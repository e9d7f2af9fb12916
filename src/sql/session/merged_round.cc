#include "sql/session/merged_round.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "kv/error_conversion.h"
#include "sql/execute/operation_format.h"

namespace interlock::sql {

MergedRound::Range MergedRound::add_operations(std::span<SiteOperation> operations) {
  const std::size_t begin = positions_.size();
  for (auto& [site, operation, is_secondary] : operations) {
    kv::Part& part = round_.get_part(site);
    positions_.push_back(
        {static_cast<int>(&part - round_.parts.data()), static_cast<int>(part.operations.size())});
    is_paged_ = is_paged_ || operation.page_bytes != 0;
    samples_clock_ = samples_clock_ || operation.get_summary().samples_clock;
    round_.is_schema_change |=
        operation.get_program().starts_with(static_cast<char>(Opcode::change_catalog));
    part.operations.push_back(std::move(operation));
  }
  return {begin, positions_.size()};
}

void MergedRound::mark_write_statement(Range range) {
  ++write_statement_count_;
  for (std::size_t index = range.begin; index < range.end; ++index) {
    const auto [part_index, operation_index] = positions_[index];
    auto& numbers = round_.parts[part_index].write_statement_numbers;
    numbers.resize(operation_index + 1, 0);
    numbers[operation_index] = write_statement_count_;
  }
}

void MergedRound::disable_paging() {
  if (!std::exchange(is_paged_, false)) return;
  for (kv::Part& part : round_.parts) {
    for (kv::Operation& operation : part.operations) operation.page_bytes = 0;
  }
}

void MergedRound::clear() {
  round_.parts.clear();
  round_ = {.parts = std::move(round_.parts)};
  positions_.clear();
  is_paged_ = samples_clock_ = false;
  write_statement_count_ = 0;
}

std::optional<std::uint64_t> MergedRound::count_rows(Range range, std::size_t ignored_count,
                                                     const proto::RoundResult& result) const {
  std::uint64_t row_count = 0;
  for (std::size_t index = range.begin; index < range.end; ++index) {
    const auto [part_index, operation_index] = positions_[index];
    const proto::PartResult& part = result.parts(part_index);
    if (operation_index >= part.results_size()) return std::nullopt;
    if (index < range.end - ignored_count) row_count += part.results(operation_index).row_count();
  }
  return row_count;
}

std::string MergedRound::take_data(std::size_t index, proto::RoundResult& result) const {
  const auto [part_index, operation_index] = positions_[index];
  return std::move(
      *result.mutable_parts(part_index)->mutable_results(operation_index)->mutable_data());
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

void send_round(kv::Transaction& transaction, kv::Round round,
                std::function<void(Result<proto::RoundResult>)> on_result) {
  CHECK(round.commit);
  CHECK(!round.catalog_version.has_value());
  if (!round.is_schema_change || std::ssize(round.parts) < 2)
    return transaction.run_round(std::move(round), std::move(on_result));
  kv::Round commit_round;
  commit_round.commit = true;
  commit_round.record_outcome = round.record_outcome;
  round.commit = false;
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
