#include "txn/participant/lock_plan.h"

#include <gmock/gmock.h>

#include <string>
#include <vector>

namespace interlock::txn {
namespace {

using testing::ElementsAre;

proto::Lock make_lock(const std::string& key, bool is_exclusive) {
  proto::Lock lock;
  lock.set_key(key);
  lock.set_is_exclusive(is_exclusive);
  return lock;
}

proto::Reservation make_reservation(const std::string& key) {
  proto::Reservation reservation;
  reservation.set_key(key);
  reservation.add_changes()->set_delta(1);
  return reservation;
}

Branch make_branch(const proto::Part& part) {
  Branch branch;
  branch.workspace = std::make_shared<Workspace>();
  branch.round = std::make_unique<RoundProgress>();
  branch.round->part = std::make_shared<RunningPart>();
  branch.round->part->operations.assign(part.operations().begin(), part.operations().end());
  return branch;
}

// Returns each step as its key, then S, X or R.
std::vector<std::string> describe_steps(const Branch& branch) {
  std::vector<std::string> steps;
  for (const LockStep& step : branch.round->steps) {
    const char* mode = step.request.mode.conflicts_with(step.request.mode) ? "X" : "S";
    steps.push_back(std::string(step.request.key) + (step.reservation != nullptr ? "R" : mode));
  }
  return steps;
}

TEST(LockPlan, OrdersKeysAndAvoidsUpgrades) {
  proto::Part part;
  const auto add_operation = [&] {
    proto::Operation* operation = part.add_operations();
    operation->add_version_checks()->set_key("v");
    return operation;
  };
  *add_operation()->mutable_reservation() = make_reservation("d");
  *add_operation()->add_locks() = make_lock("c", false);
  *add_operation()->mutable_reservation() = make_reservation("c");
  *add_operation()->mutable_reservation() = make_reservation("d");
  *add_operation()->add_locks() = make_lock("b", false);
  *add_operation()->add_locks() = make_lock("a", false);
  *add_operation()->add_locks() = make_lock("b", true);
  Branch branch = make_branch(part);
  plan_declared_locks(branch);
  EXPECT_THAT(describe_steps(branch), ElementsAre("vS", "aS", "bX", "cX", "dR", "dR"));
}

TEST(LockPlan, MissingRangePrecedesMissingKeys) {
  std::vector<proto::Lock> locks = {make_lock("b", true), make_lock("c", true),
                                    make_lock("a", true)};
  locks[1].set_end_key("d");
  Branch branch = make_branch({});
  plan_missing_locks(branch, locks);
  EXPECT_THAT(describe_steps(branch), ElementsAre("cX", "aX", "bX"));
}

TEST(LockPlan, EscalatesToOneRangeForEachKeySpace) {
  std::vector<proto::Lock> locks = {make_lock("space__2a", false)};
  for (std::size_t index = 0; index < max_row_lock_count; ++index) {
    locks.push_back(make_lock("space__1" + std::to_string(100000 + index), index == 5));
  }
  Branch branch = make_branch({});
  plan_missing_locks(branch, locks);
  ASSERT_THAT(describe_steps(branch), ElementsAre("space__1100000X", "space__2aS"));
  EXPECT_EQ(branch.round->steps[0].request.end_key, std::string("space__1109999") + '\0');
}

}  // namespace
}  // namespace interlock::txn
