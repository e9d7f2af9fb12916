#include "cli/topology/change_request.h"

#include <gtest/gtest.h>

#include "base/error.h"
#include "kv/topology_change.h"

namespace interlock::cli {
namespace {

class ChangeRequestTest : public testing::Test {
 protected:
  const kv::Topology founding = kv::Topology::make_founding(std::vector<NodeId>{3, 3});
  const std::vector<kv::NodeEndpoints> nodes = {{"a", 1, 2, 3}, {"b", 1, 2, 3}};
  const std::vector<ChangeRequest> requests = {
      request_site_addition(nodes), request_site_removal(2), request_node_change(1, nodes, {1}),
      request_node_change(2, nodes, {}), request_node_change(2, {}, {1})};
};

TEST_F(ChangeRequestTest, IsAcceptedAtEveryStepOfItsOwnChangeOnly) {
  for (const ChangeRequest& running : requests) {
    EXPECT_FALSE(running.is_accepted(founding));
    for (kv::Topology step = running.compute_first_step(founding);;
         step = kv::advance_change(step)) {
      for (const ChangeRequest& request : requests)
        EXPECT_EQ(request.is_accepted(step), &request == &running) << running.sql;
      if (step.find_changing_site() == 0) break;
    }
  }
}

TEST_F(ChangeRequestTest, CancellationReversesTheChangeOnce) {
  for (const ChangeRequest& request : requests) {
    const kv::Topology started = request.compute_first_step(founding);
    const ChangeRequest cancellation = request_cancellation(started);
    EXPECT_FALSE(cancellation.is_accepted(started));
    const kv::Topology canceled = cancellation.compute_first_step(started);
    EXPECT_TRUE(cancellation.is_accepted(canceled));
    EXPECT_FALSE(request.is_accepted(canceled));
    EXPECT_THROW(cancellation.compute_first_step(canceled), Error);
  }
}

}  // namespace
}  // namespace interlock::cli
