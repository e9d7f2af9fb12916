// Runs random requests against the lock table, and checks each state against a naive model.
#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <map>
#include <ranges>
#include <set>
#include <string>

#include "base/random.h"
#include "lock/interval_tree.h"
#include "lock/lock_table.h"

namespace interlock::lock {
namespace {

constexpr int key_count = 6;
constexpr int transaction_count = 6;
constexpr std::int64_t max_counter_value = 12;

std::string make_key(int index) { return "table001" + std::to_string(index); }

// Each row has two counters.
using Counters = std::array<std::int64_t, 2>;

Counters add_counters(const Counters& first, const Counters& second) {
  return {first[0] + second[0], first[1] + second[1]};
}

struct Request {
  int begin = 0;
  int end = 0;
  bool is_range = false;
  LockMode mode = LockMode::shared;
  kv::Reservation reservation;
  Counters deltas{};          // Zero once the reservation is revoked.
  Counters earlier_deltas{};  // Those of its transaction when it was made.
  bool is_revoked = false;

  bool is_reservation() const { return !reservation.deltas.empty(); }
  bool allows_values(const Counters& committed) const {
    const Counters values = add_counters(committed, earlier_deltas);
    return std::ranges::all_of(reservation.bounds, [&](const kv::CounterBound& bound) {
      std::int64_t sum = 0;
      for (const auto& [column, coefficient] : bound.expression)
        sum += coefficient * values[column];
      return bound.min_value <= sum && sum <= bound.max_value;
    });
  }
  bool overlaps(const Request& other) const { return begin < other.end && other.begin < end; }
  bool conflicts_with(const Request& other) const {
    return overlaps(other) && mode.conflicts_with(other.mode);
  }
};

struct ModelTransaction {
  std::vector<Request> granted;
  std::optional<Request> waiting;
  Priority priority = no_priority;
};

class Model {
 public:
  explicit Model(std::uint64_t seed) : random_(seed), range_share_(seed % 3 * 0.1) {
    counters_.fill({6, 6});
  }

  void run_step() {
    const int index = static_cast<int>(random_.draw_below(transaction_count));
    if (random_.draw_chance(0.2)) {
      end_transaction(index, !transactions_[index].waiting && random_.draw_chance(0.7));
    } else if (!transactions_[index].waiting && random_.draw_chance(0.1)) {
      revoke_newest_reservation(index);
    } else if (!transactions_[index].waiting) {
      submit_request(index, draw_request());
    } else if (random_.draw_chance(0.2)) {
      transactions_[index].waiting.reset();
      apply_wakeups(table_.cancel_wait(get_id(index)));
    }
    check_state();
  }

  void end_all_transactions() {
    for (int index = 0; index < transaction_count; ++index) end_transaction(index, false);
    EXPECT_EQ(table_.get_total_lock_count(), 0);
  }

  std::map<LockStatus, int> status_counts;
  int cycle_count = 0;

 private:
  static TransactionId get_id(int index) { return TransactionId(index); }

  Request draw_request() {
    Request request{.begin = static_cast<int>(random_.draw_below(key_count))};
    request.is_range = random_.draw_chance(range_share_);
    request.end = request.begin + 1;
    const auto draw_column = [&] { return kv::ColumnMask::from_column(random_.draw_below(4)); };
    const std::array modes = {LockMode::shared,
                              LockMode::for_update,
                              LockMode::exclusive,
                              LockMode::read_columns(draw_column()),
                              LockMode{kv::ColumnMask::existence, draw_column()},
                              LockMode{kv::ColumnMask::existence | draw_column(), draw_column()}};
    request.mode = modes[random_.draw_below(modes.size())];
    if (request.is_range) {
      request.end += static_cast<int>(random_.draw_below(3));
    } else if (random_.draw_chance(0.6)) {
      request = {.begin = request.begin % 2, .end = request.begin % 2 + 1};
      const auto column = static_cast<std::uint32_t>(random_.draw_below(2));
      const std::int64_t delta = request.deltas[column] =
          static_cast<std::int64_t>(random_.draw_below(9)) - 4;
      const kv::CounterBound bound{
          {{column}}, -delta + (random_.draw_chance(0.2) ? 3 : 0), max_counter_value - delta};
      request.reservation = {{{column, delta}}, {bound}};
      if (random_.draw_chance(0.2)) request.reservation.bounds.push_back({{{0, 1}, {1, 2}}, 14});
      if (random_.draw_chance(0.2))
        request.reservation.bounds.push_back({{{0, 1}, {1, -1}}, -4, 4});
      request.mode = request.reservation.get_access();
    }
    return request;
  }

  void revoke_newest_reservation(int index) {
    for (Request& held : std::views::reverse(transactions_[index].granted)) {
      if (!held.is_reservation() || std::exchange(held.is_revoked, true)) continue;
      held.deltas = {};
      return apply_wakeups(table_.revoke_reservation(get_id(index), make_key(held.begin)));
    }
  }

  void submit_request(int index, Request request) {
    request.earlier_deltas = get_deltas(index, request.begin);
    ModelTransaction& transaction = transactions_[index];
    if (transaction.granted.empty() && random_.draw_chance(0.3)) {
      transaction.priority = Priority{random_.draw_below(1000)};
      table_.set_priority(get_id(index), transaction.priority);
    }
    LockStatus status{};
    if (request.is_reservation()) {
      status =
          table_.acquire_reservation(get_id(index), make_key(request.begin), request.reservation);
    } else {
      const std::string end_key = request.is_range ? make_key(request.end) : "";
      status = table_.acquire_lock(get_id(index), {make_key(request.begin), end_key, request.mode});
    }
    if (status == LockStatus::granted) check_no_waiter_is_overtaken(transaction, request);
    transaction.waiting = request;
    apply_status(index, status);
  }

  void check_no_waiter_is_overtaken(const ModelTransaction& transaction, const Request& request) {
    for (const ModelTransaction& other : transactions_) {
      if (!other.waiting || other.priority >= transaction.priority) continue;
      const auto blocks_other = [&](const Request& lock) {
        return lock.conflicts_with(*other.waiting) ||
               (lock.overlaps(*other.waiting) && lock.mode.competes_with(other.waiting->mode));
      };
      EXPECT_TRUE(!blocks_other(request) || std::ranges::any_of(transaction.granted, blocks_other));
    }
  }

  void apply_status(int index, LockStatus status) {
    ++status_counts[status];
    if (status == LockStatus::waiting) return;
    ModelTransaction& transaction = transactions_[index];
    ASSERT_TRUE(transaction.waiting);
    const Request request = *std::exchange(transaction.waiting, std::nullopt);
    if (status == LockStatus::granted) transaction.granted.push_back(request);
    if (status != LockStatus::refused) return;
    const bool may_assign_counter = std::ranges::any_of(transaction.granted, [&](auto& held) {
      return held.overlaps(request) &&
             held.mode.assigns.intersects(request.mode.get_reserved_columns());
    });
    if (may_assign_counter) return;
    for (const Counters& values : get_possible_values(index, request.begin)) {
      EXPECT_FALSE(request.allows_values(values));
    }
  }

  void apply_wakeups(const std::vector<Wakeup>& wakeups) {
    for (const Wakeup& wakeup : wakeups) {
      apply_status(static_cast<int>(wakeup.transaction), wakeup.status);
    }
  }

  void end_transaction(int index, bool is_committed) {
    for (int key = 0; is_committed && key < key_count; ++key) {
      counters_[key] = add_counters(counters_[key], get_deltas(index, key));
    }
    for (const Request& held : transactions_[index].granted) {
      for (const std::uint32_t column : {0, 1}) {
        if (!is_committed || !held.mode.assigns.contains(kv::ColumnMask::from_column(column)))
          continue;
        counters_[held.begin][column] =
            static_cast<std::int64_t>(random_.draw_below(max_counter_value));
      }
    }
    transactions_[index] = {};
    apply_wakeups(table_.release_locks(get_id(index)));
  }

  Counters get_deltas(int index, int key) const {
    Counters deltas{};
    for (const Request& held : transactions_[index].granted) {
      if (held.begin == key) deltas = add_counters(deltas, held.deltas);
    }
    return deltas;
  }

  // Returns the counters under every outcome of the transactions other than `index`. Each may still
  // revoke its newest reservations.
  std::set<Counters> get_possible_values(int index, int key) const {
    std::set<Counters> outcomes = {counters_[key]};
    for (int other = 0; other < transaction_count; ++other) {
      const std::vector<Counters> earlier_outcomes(outcomes.begin(), outcomes.end());
      Counters deltas{};
      for (const Request& held : transactions_[other].granted) {
        if (other == index || held.begin != key || !held.is_reservation()) continue;
        deltas = add_counters(deltas, held.deltas);
        for (const Counters& values : earlier_outcomes)
          outcomes.insert(add_counters(values, deltas));
      }
    }
    return outcomes;
  }

  bool has_conflicting_holder(int index, const Request& request) const {
    for (int other = 0; other < transaction_count; ++other) {
      for (const Request& held : transactions_[other].granted) {
        if (other != index && held.conflicts_with(request)) return true;
      }
    }
    return false;
  }

  std::set<TransactionId> list_blockers(TransactionId waiter) const {
    std::set<TransactionId> blockers;
    for (const auto& ids :
         {table_.get_blocking_holders(waiter), table_.get_blocking_waiters(waiter)}) {
      blockers.insert(ids.begin(), ids.end());
    }
    return blockers;
  }

  // find_cycle() returns a real cycle, and returns one whenever `waiter` waits for itself.
  void check_cycle(TransactionId waiter) {
    std::set<TransactionId> reachable = list_blockers(waiter);
    for (std::size_t known_count = 0; known_count != reachable.size();) {
      known_count = reachable.size();
      for (const TransactionId id : std::set(reachable)) reachable.merge(list_blockers(id));
    }
    const std::vector<TransactionId> cycle = table_.find_cycle(waiter);
    ASSERT_EQ(!cycle.empty(), reachable.contains(waiter));
    if (cycle.empty()) return;
    ++cycle_count;
    EXPECT_EQ(cycle.front(), waiter);
    for (std::size_t index = 0; index < cycle.size(); ++index) {
      EXPECT_TRUE(list_blockers(cycle[index]).contains(cycle[(index + 1) % cycle.size()]));
    }
  }

  void check_state() {
    for (int index = 0; index < transaction_count; ++index) {
      for (const Request& held : transactions_[index].granted) {
        ASSERT_FALSE(has_conflicting_holder(index, held));
        if (!held.is_reservation()) continue;
        for (const Counters& values : get_possible_values(index, held.begin)) {
          ASSERT_TRUE(held.allows_values(values));
        }
      }
      const std::optional<Request>& waiting = transactions_[index].waiting;
      ASSERT_EQ(table_.get_waiting_request(get_id(index)).has_value(), waiting.has_value());
      if (!waiting) continue;
      check_cycle(get_id(index));
      // No wakeup was lost: something is in the way of every waiter.
      const bool has_holders = !table_.get_blocking_holders(get_id(index)).empty();
      ASSERT_TRUE(has_holders || !table_.get_blocking_waiters(get_id(index)).empty());
      if (!waiting->is_reservation()) {
        ASSERT_EQ(has_holders, has_conflicting_holder(index, *waiting));
      }
    }
  }

  Random random_;
  double range_share_;
  std::array<Counters, key_count> counters_{};
  std::array<ModelTransaction, transaction_count> transactions_;
  LockTable table_{[this](std::string_view key, std::uint32_t column) {
    return std::optional(counters_[key.back() - '0'][column]);
  }};
};

TEST(RandomizedLockTableTest, MatchesTheModel) {
  std::map<LockStatus, int> status_counts;
  int cycle_count = 0;
  for (std::uint64_t seed = 0; seed < 300; ++seed) {
    Model model(seed);
    for (int step = 0; step < 1000; ++step) {
      model.run_step();
      ASSERT_FALSE(HasFailure()) << "seed=" << seed << " step=" << step;
    }
    model.end_all_transactions();
    status_counts.merge(model.status_counts);
    cycle_count += model.cycle_count;
  }
  EXPECT_GT(cycle_count, 1000);
  EXPECT_EQ(status_counts.size(), 3) << "every LockStatus must occur";
}

TEST(RandomizedIntervalTreeTest, FindsExactlyTheOverlaps) {
  using Interval = IntervalTree<int>::Interval;
  std::vector<std::string> keys;
  for (int key = 100; key < 200; ++key) keys.push_back(std::to_string(key));
  Random random(1);
  IntervalTree<int> tree;
  std::map<Interval, int> intervals;
  for (int step = 0; step < 5000; ++step) {
    const std::size_t begin = random.draw_below(90);
    const Interval interval{keys[begin], keys[begin + 1 + random.draw_below(9)]};
    std::vector<int> expected;
    for (const auto& [other, value] : intervals) {
      if (other.overlaps(interval)) expected.push_back(value);
    }
    std::vector<int> actual;
    tree.has_overlap(interval, [&](int value) {
      actual.push_back(value);
      return false;
    });
    ASSERT_EQ(actual, expected);
    if (intervals.erase(interval) > 0) {
      tree.erase(interval);
    } else {
      intervals[interval] = step;
      tree.insert(interval, step);
    }
  }
}

}  // namespace
}  // namespace interlock::lock
