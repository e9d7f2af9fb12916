#pragma once

#include <cstdint>
#include <string>
#include <vector>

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

  // Removes the expected results from `result`, that of the running `part`. Returns 0, or
  // ExecuteReply.differing_result_number if one differs or its operation has failed.
  std::uint32_t remove_expected_results(const proto::Part& part, proto::PartResult& result);

 private:
  struct WaitingPart {
    std::string part;
    std::string expected_results;
  };

  std::vector<WaitingPart> waiting_parts_;  // The next one is last.
  std::string expected_results_;
  std::uint32_t validated_count_ = 0;
};

}  // namespace interlock::txn
