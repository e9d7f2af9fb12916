#include "sql/catalog/sequence_move.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <set>
#include <vector>

#include "base/error.h"
#include "base/random.h"

namespace interlock::sql {
namespace {

// The counters of all sites, without transactions.
class CounterModel {
 public:
  CounterModel(Sequence sequence, bool may_resize_blocks)
      : sequence_(std::move(sequence)),
        may_resize_blocks_(may_resize_blocks),
        counters_(sequence_.site_count) {}

  std::int64_t take_value(SiteId site) {
    proto::CounterState& counter = counters_[site - 1];
    counter.set_position(counter.position() + 1);
    return sequence_.get_value(site, counter, counter.position() - 1);
  }

  void skip_positions(SiteId site, std::uint64_t count) {
    counters_[site - 1].set_position(counters_[site - 1].position() + count);
  }

  CounterPlan set_value(SiteId site, const SequenceMove& move) {
    return store_plan(make_planner(site).plan_setval(move));
  }
  void advance_past(SiteId site, std::int64_t value) {
    store_plan(make_planner(site).plan_advance(value));
  }
  void alter_sequence(SiteId site, std::optional<std::int64_t> restart) {
    sequence_.origin = make_planner(site).plan_alteration(sequence_, restart);
    counters_.assign(counters_.size(), {});
  }

 private:
  SequenceMovePlanner make_planner(SiteId site) const {
    return {sequence_, counters_, site, may_resize_blocks_};
  }

  CounterPlan store_plan(CounterPlan plan) {
    for (std::size_t index = 0; index < counters_.size(); ++index) {
      *counters_[index].mutable_origin() = plan.origin;
      counters_[index].set_position(plan.positions.at(index));
    }
    return plan;
  }

  Sequence sequence_;
  bool may_resize_blocks_;
  std::vector<proto::CounterState> counters_;
};

Sequence make_test_sequence(std::int64_t increment, SiteId site_count, std::uint64_t block_size) {
  Sequence sequence{.start = increment > 0 ? 1 : -1,
                    .increment = increment,
                    .min_value = increment > 0 ? 1 : INT64_MIN,
                    .max_value = increment > 0 ? INT64_MAX : -1,
                    .site_count = site_count,
                    .block_size = block_size};
  sequence.origin = sequence.make_origin(sequence.start, false, 1);
  return sequence;
}

// No call moves a single counter back. Each constant is at or past that counter, as in a script
// that was written for one.
TEST(SequenceMoveTest, ForwardCallsRepeatNoValue) {
  for (std::uint64_t seed = 1; seed <= 400; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    const std::int64_t increment = std::array{1, -1, 7, -3}[random.draw_below(4)];
    const SiteId site_count = 1 + random.draw_below(4);
    const Sequence sequence = make_test_sequence(increment, site_count,
                                                 std::array{1, 5, 1'000'000}[random.draw_below(3)]);
    CounterModel model(sequence, random.draw_chance(0.8));
    const auto to_value = [&](std::int64_t step) { return sequence.start + step * increment; };
    const auto to_step = [&](std::int64_t value) { return (value - sequence.start) / increment; };
    std::set<std::int64_t> used_steps;
    std::int64_t single_step = -1;  // The last of a single counter.
    std::int64_t set_step = -1;     // Every later value follows it.
    const auto use_step = [&](std::int64_t step) {
      EXPECT_TRUE(used_steps.insert(step).second) << "step=" << step;
      EXPECT_GT(step, set_step);
    };

    for (int call_index = 0; call_index < 100 && !HasFailure(); ++call_index) {
      const SiteId site = 1 + random.draw_below(site_count);
      const auto distance = static_cast<std::int64_t>(random.draw_below(12));
      const std::int64_t own_step = to_step(model.take_value(site));
      use_step(own_step);
      ++single_step;
      const std::uint64_t kind = random.draw_below(24);
      if (kind == 0) {
        const CounterPlan plan = model.set_value(site, {.value = to_value(own_step + distance),
                                                        .received_value = to_value(own_step),
                                                        .is_relative = true});
        const std::int64_t first = plan.has_conflict ? to_step(plan.spare_range->first) : own_step;
        for (std::int64_t step = first; step <= first + distance; ++step) {
          if (step != own_step) use_step(step);
        }
        if (!plan.has_conflict) single_step = own_step + distance;
        set_step = std::max(set_step, first + distance);
      } else if (kind == 1) {
        set_step = single_step = *used_steps.rbegin();
        model.set_value(site, {.value = to_value(set_step)});
      } else if (kind == 2) {
        single_step += distance;
        SequenceMove move{.value = to_value(single_step + 1), .is_called = false};
        // Its own value would be returned.
        if (own_step != single_step + 1) move.received_value = to_value(own_step);
        model.set_value(site, move);
      } else if (kind == 3) {
        single_step += distance;
        model.alter_sequence(site, to_value(single_step + 1));
      } else if (kind == 4) {
        model.alter_sequence(site, std::nullopt);
      } else if (kind == 5) {
        single_step = std::max(single_step, own_step + distance);
        model.advance_past(site, to_value(own_step + distance));
      }
      if (kind >= 2 && kind <= 3) set_step = std::max(set_step, single_step);
    }
  }
}

TEST(SequenceMoveTest, PositionsThatFailoversAndRecoveriesSkipDoNotCount) {
  for (const auto& [site, skipped_count] : {std::pair(1, 625), std::pair(2, 1 << 22)}) {
    CounterModel model(make_test_sequence(1, 3, 1), true);
    std::int64_t last_value = 0;
    for (int index = 0; index < 10'000; ++index) last_value = model.take_value(1);
    model.skip_positions(site, skipped_count);
    model.set_value(3, {.value = 10'100});
    EXPECT_GT(model.take_value(1), last_value);
    model.set_value(1, {.value = 1});
    EXPECT_EQ(model.take_value(2), 2);
  }
}

TEST(SequenceMoveTest, CallersOfOneSiteSeeSingleCounter) {
  CounterModel model(make_test_sequence(10, 3, 1'000'000), true);
  Random random(1);
  for (int call_index = 0; call_index < 300; ++call_index) {
    const SequenceMove move{.value = static_cast<std::int64_t>(1 + random.draw_below(100)),
                            .is_called = random.draw_chance(0.5)};
    model.set_value(2, move);
    for (std::int64_t step = move.is_called ? 1 : 0; step < 3; ++step)
      ASSERT_EQ(model.take_value(2), move.value + 10 * step);
  }
}

TEST(SequenceMoveTest, MovesToTheExtremeValuesDoNotOverflow) {
  for (const std::int64_t increment : {std::int64_t{1}, std::int64_t{-1}, INT64_MAX, INT64_MIN}) {
    Sequence sequence = make_test_sequence(increment, 3, 1);
    sequence.min_value = INT64_MIN;
    sequence.max_value = INT64_MAX;
    const std::int64_t first = increment > 0 ? INT64_MIN : INT64_MAX;
    CounterModel model(sequence, true);
    model.advance_past(2, ~first);
    for (SiteId site = 1; site <= 3; ++site) EXPECT_THROW(model.take_value(site), Error);
    const CounterPlan plan = model.set_value(2, {.value = first, .is_called = false});
    EXPECT_EQ(model.take_value(plan.origin.first_site()), first);
  }
}

}  // namespace
}  // namespace interlock::sql
