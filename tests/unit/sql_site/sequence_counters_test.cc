#include "sql/execute/sequence_counters.h"

#include <gtest/gtest.h>

#include <cstdint>
#include <set>

#include "support/map_view.h"

namespace interlock::sql {
namespace {

// Two nodes of a site, which lead in turn.
class SequenceCountersTest : public testing::Test {
 protected:
  proto::CounterState run_command(SequenceCounters& node, support::MapView& view,
                                  proto::CounterCommand command, bool may_write) {
    command.set_key("counter");
    if (may_write) command.set_refill_token(++last_token_);
    return decode_counter_state(node.run_operation(make_counter_operation(command), view));
  }

  proto::CounterState take_position(SequenceCounters& node, support::MapView& view,
                                    bool may_write) {
    proto::CounterCommand command;
    command.set_take_count(1);
    return run_command(node, view, command, may_write);
  }

  SequenceCounters first_node_;
  SequenceCounters second_node_;
  support::MapView view_;
  std::uint64_t last_token_ = 0;
};

TEST_F(SequenceCountersTest, DeposedLeaderRepeatsNoPosition) {
  std::set<std::uint64_t> positions = {take_position(first_node_, view_, true).position()};
  support::MapView stale_view;
  stale_view.rows = view_.rows;
  while (true) {
    ASSERT_TRUE(positions.insert(take_position(second_node_, view_, true).position()).second);
    // A deposed leader cannot commit a refill.
    const proto::CounterState state = take_position(first_node_, stale_view, false);
    if (state.needs_refill()) break;
    ASSERT_TRUE(positions.insert(state.position()).second);
  }
  EXPECT_GT(positions.size(), 2);
}

TEST_F(SequenceCountersTest, AdvanceEndsTheLeaseOfAFormerLeader) {
  take_position(first_node_, view_, true);
  proto::CounterCommand advance;
  advance.set_min_position(10);
  run_command(second_node_, view_, advance, true);
  EXPECT_GE(take_position(first_node_, view_, true).position(), 10);
}

TEST_F(SequenceCountersTest, CountsThePositionsOfLostLeases) {
  proto::CounterCommand command;
  command.set_take_count(10'000);
  command.set_counts_lost_positions(true);
  std::uint64_t taken_count = 0;
  for (std::uint64_t lost_lease_count = 0; lost_lease_count < 40; ++lost_lease_count) {
    SequenceCounters new_leader;
    const proto::CounterState state = run_command(new_leader, view_, command, true);
    EXPECT_FALSE(state.has_origin());
    EXPECT_LE(state.position(), taken_count + state.lost_position_count() + 32 * lost_lease_count);
    EXPECT_LE(state.lost_position_count(), (state.position() - taken_count) * 17 / 16);
    taken_count += command.take_count();
  }
}

}  // namespace
}  // namespace interlock::sql
