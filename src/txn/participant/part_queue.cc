#include "txn/participant/part_queue.h"

#include <utility>

#include "base/serialization.h"
#include "kv/wire_format.h"
#include "txn/result_digest.h"

namespace interlock::txn {

PartQueue::PartQueue(proto::Execute& request) {
  const auto add_part = [this](auto& message) {
    WaitingPart& added = waiting_parts_.emplace_back();
    if (!message.part().empty()) added.part = std::move(*message.mutable_part());
    if (message.expected_results().empty()) return;
    added.expected_results = std::move(*message.mutable_expected_results());
  };
  add_part(request);
  for (int index = request.earlier_parts_size(); index-- > 0;) {
    add_part(*request.mutable_earlier_parts(index));
  }
  request.clear_earlier_parts();
}

std::string PartQueue::take_next_part() {
  WaitingPart next = std::move(waiting_parts_.back());
  waiting_parts_.pop_back();
  expected_results_ = std::move(next.expected_results);
  expected_offset_ = 0;
  return std::move(next.part);
}

bool PartQueue::validate_result(const kv::OperationView& operation,
                                const proto::OperationResult& result) {
  std::string_view remainder = std::string_view(expected_results_).substr(expected_offset_);
  kv::WireField field;
  try {
    field = kv::consume_wire_field(remainder);
  } catch (const Error&) {
    return false;
  }
  if (field.tag != kv::make_bytes_tag(proto::PartResult::kResultsFieldNumber) ||
      !matches_expected_result(field.bytes, result)) {
    return false;
  }
  expected_offset_ = expected_results_.size() - remainder.size();
  if (!operation.program.empty()) ++validated_count_;
  return true;
}

}  // namespace interlock::txn
