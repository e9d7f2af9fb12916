#include "txn/participant/part_queue.h"

#include <utility>

#include "base/serialization.h"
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
  return std::move(next.part);
}

std::uint32_t PartQueue::remove_expected_results(const proto::Part& part,
                                                 proto::PartResult& result) {
  if (expected_results_.empty()) return 0;
  proto::PartResult expected;
  if (!parse_message(expected_results_, expected)) return validated_count_ + 1;
  for (int index = 0; index < expected.results_size(); ++index) {
    if (index == result.results_size()) return validated_count_ + 1;
    if (!is_expected_result(expected.results(index), result.results(index)))
      return validated_count_ + 1;
    if (!part.operations(index).program().empty()) ++validated_count_;
  }
  result.mutable_results()->DeleteSubrange(0, expected.results_size());
  return 0;
}

}  // namespace interlock::txn
