#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "sql/catalog/sequence.h"

// What setval(), interlock_advance_sequence() and ALTER SEQUENCE do to a sequence's counters.
//
// Sites hand out values out of order, so a value that is below another site's does not show that
// the caller means to move the sequence back. A site repeats values only if the same calls would
// repeat values of a single counter too. docs/sql.md has the rules.
namespace interlock::sql {

struct SequenceMove {
  std::int64_t value = 0;
  bool is_called = true;
  // The last value that the session has received from the sequence.
  std::optional<std::int64_t> received_value;
  // The caller has received it in this transaction, or under an advisory lock that it still holds.
  // So it may use the values from there to `value`.
  bool is_relative = false;
  // It is not relative, but the client may have computed `value` from `received_value`.
  bool may_end_range = false;
  std::uint64_t move_count = 0;  // That of the origin, when the session took its last value.
};

struct ValueRange {
  std::int64_t first = 0;
  std::int64_t last = 0;
};

// The new state of all counters.
struct CounterPlan {
  proto::SequenceOrigin origin;
  std::vector<std::uint64_t> positions;  // One for each of Sequence::get_counter_sites().
  // The relative move is refused, because another caller has some of its values, or may have.
  bool has_conflict = false;
  // After a conflict: as many consecutive values, which no site has handed out or will.
  std::optional<ValueRange> spare_range;
};

// Performs no I/O. The caller keeps the counters from changing until it has stored the plan.
class SequenceMovePlanner {
 public:
  // `counters` has the state at each of get_counter_sites(). `may_resize_blocks` needs cluster
  // version 5.
  SequenceMovePlanner(Sequence sequence, std::vector<proto::CounterState> counters,
                      SiteId home_site, bool may_resize_blocks);

  CounterPlan plan_setval(const SequenceMove& move) const;
  // Makes every site continue after `value`, and moves none back.
  CounterPlan plan_advance(std::int64_t value) const;
  // Returns the origin of the new counters of `altered`, which has its layout, and their first site
  // in origin.first_site(). `restart` is the value of RESTART WITH, if any.
  proto::SequenceOrigin plan_alteration(const Sequence& altered,
                                        std::optional<std::int64_t> restart) const;

 private:
  // A value, negated if the sequence descends, so that later ones are greater. It may be outside
  // the sequence's bounds.
  using Point = __int128;

  Point to_point(std::int64_t value) const;
  std::int64_t to_bounded_value(Point point) const;
  Point get_next_point(const proto::SequenceOrigin& origin) const;
  // Returns the first position of the counter at `index` whose value is `point` or later.
  std::uint64_t find_position(std::size_t index, Point point) const;
  // Returns the last value that the caller's site has passed since the origin, if any.
  std::optional<Point> find_last_home_point() const;
  bool has_other_site_passed(Point point) const;
  bool has_value_between(std::size_t index, Point received, Point next) const;
  bool has_conflict(const SequenceMove& move, Point next) const;
  bool moves_home_site_back(const SequenceMove& move, Point next) const;
  bool moves_all_sites_back(const SequenceMove& move, Point next) const;

  // Each takes the value that a single counter would hand out next.
  CounterPlan restart_at(std::int64_t value, bool is_called, Point single_next) const;
  CounterPlan restart_after_last_value(Point single_next) const;
  CounterPlan skip_to(Point next, Point single_next, bool moves_home_back) const;
  CounterPlan refuse_reservation(Point received, Point next) const;
  CounterPlan keep_counters() const;

  Sequence sequence_;
  std::vector<proto::CounterState> counters_;  // A suspended one has position 0.
  std::vector<std::uint64_t> stored_positions_;
  std::vector<SiteId> sites_;
  SiteId home_site_;
  std::size_t home_index_;
  bool may_resize_blocks_;
  bool is_suspended_;
  Point step_;
  Point end_;
  proto::SequenceOrigin origin_;
  proto::SequenceOrigin last_;  // The furthest value of any site.
  Point dense_next_;            // What would be next if the counters' values had no gaps.
  Point single_next_;           // What a single counter would hand out next, after the same calls.
};

// Makes the blocks of `origin` no larger than `block_size`, and small enough for each site to get
// many of those that remain. Needs cluster version 5.
void limit_block_size(const Sequence& sequence, std::uint64_t block_size,
                      proto::SequenceOrigin& origin);

}  // namespace interlock::sql
