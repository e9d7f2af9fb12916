#include "sql/catalog/sequence_move.h"

#include <algorithm>
#include <utility>

#include "sql/catalog/sequence_suspension.h"

namespace interlock::sql {
namespace {

// A move past the blocks of other sites wastes them, and setval(s, max(id)) would do so again and
// again. So each such move divides their size, until the sites take single values in turn.
constexpr std::uint64_t block_size_divisor = 1000;
constexpr std::uint64_t min_remaining_block_count = 1000;
// So that the clients of one site can use up a sequence's last values.
constexpr std::uint64_t min_last_block_size = 1000;

std::uint64_t to_count(__int128 count) {
  return static_cast<std::uint64_t>(std::clamp<__int128>(count, 0, UINT64_MAX));
}

// Returns how many positions of `counter` may have been skipped. A forced recovery skips at least
// 2^22. Lost leases are counted only from cluster version 5, so this allows for 11 earlier ones.
std::uint64_t count_uncertain_positions(const proto::CounterState& counter) {
  const std::uint64_t position = counter.position();
  if (position >= std::uint64_t{1} << 22) return position;
  const std::uint64_t allowance =
      position > 512 ? std::min<std::uint64_t>(position / 2, 65'536) : 0;
  return std::min(position, allowance + counter.lost_position_count());
}

}  // namespace

void limit_block_size(const Sequence& sequence, std::uint64_t block_size,
                      proto::SequenceOrigin& origin) {
  const __int128 end = sequence.increment > 0 ? sequence.max_value : sequence.min_value;
  const std::uint64_t remaining_count = to_count((end - origin.value()) / sequence.increment);
  block_size = std::min(block_size,
                        std::max(remaining_count / min_remaining_block_count, min_last_block_size));
  if (sequence.has_several_counters() && block_size < sequence.block_size)
    origin.set_block_size(block_size);
}

SequenceMovePlanner::SequenceMovePlanner(Sequence sequence,
                                         std::vector<proto::CounterState> counters,
                                         SiteId home_site, bool may_resize_blocks)
    : sequence_(std::move(sequence)),
      counters_(std::move(counters)),
      sites_(sequence_.get_counter_sites()),
      home_site_(home_site),
      home_index_(std::ranges::find(sites_, sequence_.get_counter_site(home_site)) -
                  sites_.begin()),
      may_resize_blocks_(may_resize_blocks),
      is_suspended_(has_suspended_counter(counters_)),
      step_(to_point(sequence_.increment)),
      end_(to_point(sequence_.increment > 0 ? sequence_.max_value : sequence_.min_value)),
      origin_(counters_.front().has_origin() ? counters_.front().origin() : sequence_.origin) {
  Point passed_count = 0;
  Point uncertain_count = 0;
  for (proto::CounterState& counter : counters_) {
    stored_positions_.push_back(counter.position());
    if (counter.position() >= suspended_position) counter.set_position(0);
    passed_count += counter.position();
    uncertain_count += count_uncertain_positions(counter);
  }
  last_ = sequence_.find_last_value(counters_);
  // Calls of nextval() past the end take positions too.
  dense_next_ = get_next_point(origin_) +
                std::min(passed_count, (end_ - to_point(origin_.value())) / step_ + 1) * step_;
  const auto step_back = [this](Point point, Point count) {
    return point - std::min(count, (Point{1} << 65) / step_) * step_;
  };
  single_next_ = step_back(dense_next_, origin_.skipped_count());
  // Too high an estimate would take a forward move for a backward one. A move to the start, with
  // either is_called, is always a backward one.
  if (get_next_point(last_) > dense_next_) {
    single_next_ = std::max(step_back(single_next_, uncertain_count),
                            std::min(single_next_, to_point(sequence_.start) + 2 * step_));
  }
}

CounterPlan SequenceMovePlanner::plan_setval(const SequenceMove& move) const {
  const Point next = to_point(move.value) + (move.is_called ? step_ : 0);
  if (has_conflict(move, next))
    return refuse_reservation(to_point(move.received_value.value()), next);
  CounterPlan plan;
  if (moves_all_sites_back(move, next) ||
      (!sequence_.is_cycling && next >= get_next_point(last_))) {
    plan = restart_at(move.value, move.is_called, next);
  } else if (is_suspended_) {
    plan = restart_after_last_value(next);
  } else if (!sequence_.is_cycling) {
    plan = skip_to(next, next, moves_home_site_back(move, next));
  } else {
    const bool is_forward = last_.value() == move.received_value && next > to_point(last_.value());
    plan = is_forward ? restart_at(move.value, move.is_called, next) : keep_counters();
  }
  plan.origin.set_move_count(origin_.move_count() + 1);
  return plan;
}

CounterPlan SequenceMovePlanner::plan_advance(std::int64_t value) const {
  const Point origin = to_point(origin_.value());
  const Point point = std::min(to_point(value), end_);
  CounterPlan plan = keep_counters();
  if (point >= origin) {
    // The sequence keeps to the multiples of its increment.
    const Point last = point - (point - origin) % step_;
    const Point single_next = std::max(single_next_, last + step_);
    const bool may_restart = !sequence_.is_cycling && !is_suspended_;
    plan = may_restart && last >= to_point(last_.value())
               ? restart_at(to_bounded_value(last), true, single_next)
               : skip_to(last + step_, single_next, false);
  }
  plan.origin.set_move_count(origin_.move_count() + 1);
  return plan;
}

proto::SequenceOrigin SequenceMovePlanner::plan_alteration(
    const Sequence& altered, std::optional<std::int64_t> restart) const {
  const bool has_same_order =
      (altered.increment > 0) == (sequence_.increment > 0) && !sequence_.is_cycling;
  CounterPlan plan = restart_after_last_value(restart ? to_point(*restart) : single_next_);
  if (restart) {
    const Point next = to_point(*restart);
    if (!has_same_order || next >= get_next_point(last_) || last_.value() < altered.min_value ||
        last_.value() > altered.max_value || moves_all_sites_back({.value = *restart}, next))
      plan = restart_at(*restart, false, next);
  }
  proto::SequenceOrigin origin = altered.make_origin(plan.origin.value(), plan.origin.is_called(),
                                                     altered.origin.first_site());
  if (has_same_order && altered.has_several_counters()) {
    origin.set_skipped_count(
        to_count(plan.origin.skipped_count() * step_ / to_point(altered.increment)));
  }
  const std::uint64_t block_size = plan.origin.block_size();
  if (may_resize_blocks_)
    limit_block_size(altered, block_size != 0 ? block_size : altered.block_size, origin);
  return origin;
}

SequenceMovePlanner::Point SequenceMovePlanner::to_point(std::int64_t value) const {
  return sequence_.increment > 0 ? Point{value} : -Point{value};
}

std::int64_t SequenceMovePlanner::to_bounded_value(Point point) const {
  return static_cast<std::int64_t>(std::clamp<Point>(sequence_.increment > 0 ? point : -point,
                                                     sequence_.min_value, sequence_.max_value));
}

SequenceMovePlanner::Point SequenceMovePlanner::get_next_point(
    const proto::SequenceOrigin& origin) const {
  return to_point(origin.value()) + (origin.is_called() ? step_ : 0);
}

std::uint64_t SequenceMovePlanner::find_position(std::size_t index, Point point) const {
  if (point <= get_next_point(origin_)) return 0;
  return sequence_.find_position_after(sites_[index], counters_[index],
                                       to_bounded_value(point - 1));
}

std::optional<SequenceMovePlanner::Point> SequenceMovePlanner::find_last_home_point() const {
  if (counters_[home_index_].position() == 0) return std::nullopt;
  std::vector<proto::CounterState> counters = counters_;
  for (std::size_t index = 0; index < counters.size(); ++index) {
    if (index != home_index_) counters[index].set_position(0);
  }
  return to_point(sequence_.find_last_value(counters).value());
}

bool SequenceMovePlanner::has_other_site_passed(Point point) const {
  // The values before the origin are those of one site only if no move has passed another's.
  const bool may_have_mixed_values =
      sequence_.block_size == 1 || origin_.block_size() != 0 || origin_.skipped_count() != 0;
  if (counters_.size() > 1 && may_have_mixed_values && point < get_next_point(origin_)) return true;
  for (std::size_t index = 0; index < counters_.size(); ++index) {
    if (index != home_index_ && counters_[index].position() > find_position(index, point))
      return true;
  }
  return false;
}

// True if the counter at `index` has passed a value after `received` and before `next`.
bool SequenceMovePlanner::has_value_between(std::size_t index, Point received, Point next) const {
  return std::min(counters_[index].position(), find_position(index, next)) >
         find_position(index, received + 1);
}

// True if the caller may use a value before `next` that is another caller's.
bool SequenceMovePlanner::has_conflict(const SequenceMove& move, Point next) const {
  if (!move.is_relative && !move.may_end_range) return false;
  const Point received = to_point(move.received_value.value());
  if (next < received) return false;
  if (is_suspended_) return move.is_relative;
  if (next <= received + step_) return false;
  // Without a lock, the caller's own site gives later values to others, as a single counter does.
  if (move.is_relative) {
    if (sequence_.is_cycling) return to_point(last_.value()) != received;
    if (get_next_point(origin_) > received + step_) return true;
  }
  for (std::size_t index = 0; index < counters_.size(); ++index) {
    if ((move.is_relative || index != home_index_) && has_value_between(index, received, next))
      return true;
  }
  return false;
}

bool SequenceMovePlanner::moves_home_site_back(const SequenceMove& move, Point next) const {
  if (!move.received_value) return next < single_next_;
  // A caller can return its own value until another has taken a later one, or has moved past it.
  // A value of an earlier transaction can equal a constant by chance.
  const Point received = to_point(*move.received_value);
  if (move.is_relative && next == received && find_last_home_point() == received &&
      origin_.move_count() == move.move_count)
    return true;
  return next < single_next_ && (!move.is_relative || next < received);
}

bool SequenceMovePlanner::moves_all_sites_back(const SequenceMove& move, Point next) const {
  if (sequence_.is_cycling) {
    return !move.is_relative || next < to_point(move.received_value.value()) ||
           moves_home_site_back(move, next);
  }
  if (moves_home_site_back(move, next) && !has_other_site_passed(next)) return true;
  // A value that the session or its site has not passed may have been computed from its last one.
  if (move.received_value && next >= to_point(*move.received_value)) return false;
  const std::optional<Point> last_home_point = find_last_home_point();
  return (!move.is_relative || next < get_next_point(origin_)) && next < single_next_ &&
         (!last_home_point || next < *last_home_point);
}

CounterPlan SequenceMovePlanner::restart_at(std::int64_t value, bool is_called,
                                            Point single_next) const {
  CounterPlan plan{.origin = sequence_.make_origin(value, is_called, home_site_),
                   .positions = std::vector<std::uint64_t>(counters_.size())};
  const Point next = get_next_point(plan.origin);
  plan.origin.set_skipped_count(to_count((next - single_next) / step_));
  plan.origin.set_move_count(origin_.move_count());
  std::uint64_t block_size = sequence_.get_block_size(origin_);
  if (next <= to_point(sequence_.start)) {
    block_size = sequence_.block_size;
  } else if (next > dense_next_ && get_next_point(last_) > dense_next_) {
    block_size = std::max<std::uint64_t>(block_size / block_size_divisor, 1);
  }
  if (may_resize_blocks_) limit_block_size(sequence_, block_size, plan.origin);
  return plan;
}

CounterPlan SequenceMovePlanner::restart_after_last_value(Point single_next) const {
  return restart_at(last_.value(), last_.is_called(), single_next);
}

// Each site keeps its values, unless it would skip the rest of a block.
CounterPlan SequenceMovePlanner::skip_to(Point next, Point single_next,
                                         bool moves_home_back) const {
  CounterPlan plan = keep_counters();
  const std::uint64_t block_size = sequence_.get_block_size(origin_);
  const bool has_blocks = block_size > 1 && counters_.size() > 1 && !is_suspended_;
  Point passed_count = 0;
  for (std::size_t index = 0; index < counters_.size(); ++index) {
    std::uint64_t& position = plan.positions[index];
    const std::uint64_t next_position = find_position(index, next);
    if (has_blocks && next_position / block_size > position / block_size)
      return restart_after_last_value(single_next);
    if (next_position > position || (moves_home_back && index == home_index_))
      position = next_position;
    if (position < suspended_position) passed_count += position;
  }
  plan.origin.set_skipped_count(
      to_count(passed_count - (single_next - get_next_point(origin_)) / step_));
  return plan;
}

// Takes a range of the same size after the values of all sites, so that the caller's next attempt
// succeeds however busy the sequence is.
CounterPlan SequenceMovePlanner::refuse_reservation(Point received, Point next) const {
  CounterPlan plan = keep_counters();
  const Point first = get_next_point(last_);
  if (!is_suspended_ && first <= end_) {
    const Point extent = (next - received - 1) / step_ * step_;
    // A larger extent is more likely that of a constant, which the next attempt repeats.
    const Point last =
        extent <= (end_ - first) / 2 ? first + extent : std::max(first, next - step_);
    // The caller repeats its nextval(), which a single counter would have answered once.
    plan = restart_at(to_bounded_value(last), true, single_next_ - step_);
    plan.spare_range = {to_bounded_value(first), to_bounded_value(last)};
  }
  plan.has_conflict = true;
  return plan;
}

CounterPlan SequenceMovePlanner::keep_counters() const { return {origin_, stored_positions_}; }

}  // namespace interlock::sql
