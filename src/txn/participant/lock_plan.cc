#include "txn/participant/lock_plan.h"

#include <algorithm>
#include <utility>

namespace interlock::txn {
namespace {

using lock::LockMode;

void add_step(Branch& branch, const kv::LockView& lock, int operation_index,
              const kv::OperationView* declaring_operation = nullptr) {
  const bool is_range = !lock.end_key.empty();
  if (is_range && lock.end_key <= lock.key) return;
  LockMode mode = lock.access | LockMode::existence;
  if (declaring_operation != nullptr && !is_range)
    mode = branch.workspace->get_needed_lock(*declaring_operation, lock.key, mode);
  branch.round->steps.push_back(
      {{lock.key, lock.end_key, mode}, operation_index, nullptr, lock.is_exclusive_if_absent});
}

void add_owned_steps(Branch& branch, std::vector<proto::Lock> locks) {
  if (branch.workspace->locks.size() + locks.size() > max_row_lock_count) {
    coarsen_locks(branch.workspace->locks, locks);
  }
  branch.round->owned_locks = std::move(locks);
  for (const proto::Lock& lock : branch.round->owned_locks) {
    add_step(branch, kv::LockView(lock), branch.round->operation_index);
  }
}

// Sorts the steps, and merges those for one key so that the round never upgrades its own lock.
void order_steps(RoundProgress& round) {
  const auto compare_targets = [](const lock::LockRequest& left, const lock::LockRequest& right) {
    if (left.is_logged != right.is_logged) return left.is_logged ? -1 : 1;
    const int order = left.key.compare(right.key);
    return order != 0 ? order : left.end_key.compare(right.end_key);
  };
  auto& steps = round.steps;
  std::ranges::sort(steps, [&](const LockStep& left, const LockStep& right) {
    const int order = compare_targets(left.request, right.request);
    return order != 0 ? order < 0
                      : std::pair(left.reservation != nullptr, left.operation_index) <
                            std::pair(right.reservation != nullptr, right.operation_index);
  });
  std::size_t kept_count = 0;
  for (std::size_t first = 0, end = 0; first < steps.size(); first = end) {
    LockStep merged = steps[first];
    for (end = first + 1;
         end < steps.size() && compare_targets(steps[end].request, merged.request) == 0; ++end) {
      merged.request.mode |= steps[end].request.mode;
      merged.is_exclusive_if_absent |= steps[end].is_exclusive_if_absent;
    }
    LockMode& mode = merged.request.mode;
    const bool reserves = !mode.conflicts_with_own_reservation();
    if (merged.reservation == nullptr || !reserves) {
      if (!reserves) mode = mode.replace_reservation();
      merged.reservation = nullptr;
      steps[kept_count++] = merged;
    }
    for (std::size_t index = first; reserves && index < end; ++index) {
      if (steps[index].reservation != nullptr) steps[kept_count++] = steps[index];
    }
  }
  steps.resize(kept_count);
  round.next_step = 0;
}

}  // namespace

void plan_declared_locks(Branch& branch) {
  RoundProgress& round = *branch.round;
  const auto& operations = round.part->operations;
  std::size_t lock_count = branch.workspace->locks.size();
  for (const kv::OperationView& operation : operations) lock_count += operation.locks.size();

  round.steps.reserve(operations.size());
  std::size_t reservation_count = branch.workspace->reservation_count;
  std::vector<proto::Lock> escalated_locks;
  constexpr std::size_t max_planned_key_count = 8;
  absl::InlinedVector<std::string_view, max_planned_key_count> planned_version_keys;
  for (int index = 0; index < std::ssize(operations); ++index) {
    const kv::OperationView& operation = operations[index];
    for (const kv::VersionCheckView& check : operation.version_checks) {
      if (std::count(branch.version_keys.begin(), branch.version_keys.end(), check.key) != 0)
        continue;
      // Most parts use a few tables. order_steps() merges any further repetitions.
      if (std::ranges::count(planned_version_keys, check.key) != 0) continue;
      if (planned_version_keys.size() < max_planned_key_count)
        planned_version_keys.push_back(check.key);
      round.steps.push_back({{check.key, {}, LockMode::shared, true}, index});
    }
    if (operation.reservation && reservation_count++ < max_reservation_count) {
      round.declared_reservations.push_back(
          {InlineKey(operation.reservation->key), operation.reservation->changes, index});
    }
    // An escalation, here or by the gateway, would include skipped rows. The run finds its locks.
    if (branch.workspace->has_claimed_rows && !operation.arguments.empty() &&
        (lock_count > max_row_lock_count || (operation.is_bulk && operation.locks.size() == 1))) {
      continue;
    }
    for (const kv::LockView& lock : operation.locks) {
      if (lock_count > max_row_lock_count) {
        escalated_locks.push_back(lock.make_message());
      } else {
        add_step(branch, lock, index, &operation);
      }
    }
  }
  for (PlannedReservation& declared : round.declared_reservations) {
    round.steps.push_back({{declared.key, {}, declared.reservation.get_access()},
                           declared.operation_index,
                           &declared});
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

bool plan_lock_group(Branch& branch) {
  RoundProgress& round = *branch.round;
  round.is_group_step = round.lock_groups && round.lock_groups->has_next_group();
  if (!round.is_group_step) return false;
  round.steps.clear();
  round.next_step = 0;
  round.owned_locks = {round.lock_groups->start_next_group(branch.workspace->locks.size())};
  add_step(branch, kv::LockView(round.owned_locks.front()), round.operation_index);
  return true;
}

}  // namespace interlock::txn
