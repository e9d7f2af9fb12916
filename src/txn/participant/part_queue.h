#pragma once

#include <absl/container/inlined_vector.h>

#include <cstddef>
#include <cstdint>
#include <string>

#include "kv/operation_view.h"
#include "proto/site.pb.h"

namespace interlock::txn {

// The parts of one proto::Execute, which run one after another, and the results that the client has
// already been given for their operations.
class PartQueue {
 public:
  PartQueue() = default;
  // Moves the parts and the expected results out of `request`.
  explicit PartQueue(proto::Execute& request);

  bool has_next_part() const { return !waiting_parts_.empty(); }
  // Returns an encoded proto::Part, which becomes the running one.
  std::string take_next_part();
  bool has_expected_results() const { return !expected_results_.empty(); }  // For the running part.

  // True while the next operation of the running part has an expected result.
  bool has_next_expected_result() const { return expected_offset_ < expected_results_.size(); }
  // Compares that with `result`, which `operation` has returned, and passes it if they are equal.
  [[nodiscard]] bool validate_result(const kv::OperationView& operation,
                                     const proto::OperationResult& result);
  // Returns 0, or ExecuteReply.differing_result_number if an expected result has not been passed.
  std::uint32_t get_differing_result_number() const {
    return has_next_expected_result() ? validated_count_ + 1 : 0;
  }

 private:
  struct WaitingPart {
    std::string part;
    std::string expected_results;
  };

  absl::InlinedVector<WaitingPart, 1> waiting_parts_;  // The next one is last.
  std::string expected_results_;
  std::size_t expected_offset_ = 0;  // Of the next result in expected_results_.
  std::uint32_t validated_count_ = 0;
};

}  // namespace interlock::txn
