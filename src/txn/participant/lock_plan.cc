#include "txn/participant/lock_plan.h"

#include <algorithm>
#include <tuple>
#include <utility>

namespace interlock::txn {
namespace {

using lock::LockMode;

void add_step(RoundProgress& round, const proto::Lock& lock, int operation_index) {
  if (!lock.end_key().empty() && lock.end_key() <= lock.key()) return;
  round.steps.push_back(
      {{lock.key(), lock.end_key(), lock.is_exclusive() ? LockMode::exclusive : LockMode::shared},
       operation_index});
}

void add_owned_steps(Branch& branch, std::vector<proto::Lock> locks) {
  if (branch.workspace->locks.size() + locks.size() > max_row_lock_count) {
    coarsen_locks(branch.workspace->locks, locks);
  }
  branch.round->owned_locks = std::move(locks);
  for (const proto::Lock& lock : branch.round->owned_locks) {
    add_step(*branch.round, lock, branch.round->result.results_size());
  }
}

// Sorts the steps, and merges those for one key so that the round never upgrades its own lock.
void order_steps(RoundProgress& round) {
  const auto get_target = [](const LockStep& step) {
    return std::tuple(!step.request.is_logged, step.request.key, step.request.end_key);
  };
  auto& steps = round.steps;
  std::ranges::sort(steps, {}, [&](const LockStep& step) {
    return std::tuple(get_target(step), step.request.mode, step.operation_index);
  });
  std::size_t kept_count = 0;
  for (const LockStep& step : steps) {
    if (kept_count > 0 && get_target(steps[kept_count - 1]) == get_target(step)) {
      LockMode& mode = steps[kept_count - 1].request.mode;
      if (mode != LockMode::reservation) {  // Reservations sort last.
        if (mode != step.request.mode) mode = LockMode::exclusive;
        continue;
      }
    }
    steps[kept_count++] = step;
  }
  steps.resize(kept_count);
  round.next_step = 0;
}

}  // namespace

void plan_declared_locks(Branch& branch) {
  RoundProgress& round = *branch.round;
  const auto& operations = round.part->operations();
  std::size_t lock_count = branch.workspace->locks.size();
  for (const proto::Operation& operation : operations) lock_count += operation.locks_size();

  std::size_t reservation_count = branch.workspace->writes.get_reservations().size();
  std::vector<proto::Lock> escalated_locks;
  for (int index = 0; index < operations.size(); ++index) {
    const proto::Operation& operation = operations[index];
    for (const proto::VersionCheck& check : operation.version_checks()) {
      if (std::ranges::find(branch.version_keys, check.key()) != branch.version_keys.end())
        continue;
      round.steps.push_back({{check.key(), {}, LockMode::shared, true}});
    }
    if (operation.has_reservation() && reservation_count++ < max_reservation_count) {
      round.steps.push_back({{operation.reservation().key(), {}, LockMode::reservation}, index});
    }
    for (const proto::Lock& lock : operation.locks()) {
      if (lock_count > max_row_lock_count) {
        escalated_locks.push_back(lock);
      } else {
        add_step(round, lock, index);
      }
    }
  }
  if (!escalated_locks.empty()) add_owned_steps(branch, std::move(escalated_locks));
  order_steps(round);
}

void plan_missing_locks(Branch& branch, std::vector<proto::Lock> locks) {
  branch.round->steps.clear();
  add_owned_steps(branch, std::move(locks));
  order_steps(*branch.round);
  // An index range precedes its rows, as if it had been declared. Otherwise two consumers of a
  // queue could each hold one of them.
  std::ranges::stable_partition(branch.round->steps,
                                [](const LockStep& step) { return !step.request.end_key.empty(); });
}

}  // namespace interlock::txn
