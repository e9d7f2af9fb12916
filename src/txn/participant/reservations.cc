#include "txn/participant/reservations.h"

#include <algorithm>
#include <utility>

namespace interlock::txn {
namespace {

void append_wakeups(const Wakeups& added, Wakeups& wakeups) {
  wakeups.insert(wakeups.end(), added.begin(), added.end());
}

// Unused grants are the newest of their key, so revoking all of them needs no particular order.
void revoke_grant(const Branch& branch, PlannedReservation& planned, lock::LockTable& lock_table,
                  Wakeups& wakeups) {
  if (!std::exchange(planned.is_granted, false)) return;
  append_wakeups(lock_table.revoke_reservation(branch.id, planned.key), wakeups);
}

// Their operations then reserve through the view, in order.
void revoke_declared_grants(Branch& branch, std::string_view key, lock::LockTable& lock_table,
                            Wakeups& wakeups) {
  for (PlannedReservation& declared : branch.round->declared_reservations) {
    if (declared.is_granted && declared.key == key)
      revoke_grant(branch, declared, lock_table, wakeups);
  }
}

}  // namespace

bool apply_declared_reservation(Branch& branch, lock::LockTable& lock_table, Wakeups& wakeups) {
  RoundProgress& round = *branch.round;
  Workspace& workspace = *branch.workspace;
  const int index = round.operation_index;
  auto* const declared = std::ranges::lower_bound(round.declared_reservations, index, {},
                                                  &PlannedReservation::operation_index);
  if (declared == round.declared_reservations.end() || declared->operation_index != index ||
      !declared->is_granted) {
    return false;
  }
  // It was tested against the committed counters, so it is void if one has been assigned since.
  if (workspace.writes.get_assigned_columns(declared->key)
          .intersects(declared->reservation.get_access().get_reserved_columns())) {
    revoke_declared_grants(branch, declared->key, lock_table, wakeups);
    return false;
  }
  declared->is_granted = false;
  workspace.record_reservation(declared->key);
  workspace.undo_log.record_write(workspace.writes, declared->key);
  workspace.history.record_write(workspace.writes, declared->key, round.part->operations[index]);
  workspace.writes.add_update(declared->key, declared->reservation.encode_update());
  return true;
}

void plan_run_reservations(Branch& branch, lock::LockTable& lock_table, Wakeups& wakeups) {
  RoundProgress& round = *branch.round;
  round.steps.clear();
  round.next_step = 0;
  for (PlannedReservation& planned : round.reserving_run->reservations) {
    revoke_declared_grants(branch, planned.key, lock_table, wakeups);
    round.steps.push_back(
        {{planned.key, {}, planned.reservation.get_access()}, round.operation_index, &planned});
  }
  std::ranges::sort(round.steps, {}, [](const LockStep& step) {
    return std::pair(step.request.key, step.reservation);
  });
}

bool confirm_run_reservations(Branch& branch, lock::LockTable& lock_table, Wakeups& wakeups) {
  OperationRun& run = *branch.round->reserving_run;
  const bool is_confirmed = std::ranges::all_of(run.reservations, &PlannedReservation::is_granted);
  for (PlannedReservation& planned : run.reservations) {
    if (!planned.is_granted) branch.workspace->refused_keys.emplace(planned.key);
    if (is_confirmed && !run.error) {
      branch.workspace->record_reservation(planned.key);
    } else {
      revoke_grant(branch, planned, lock_table, wakeups);
    }
  }
  run.reservations.clear();
  return is_confirmed;
}

void revoke_reservation(Branch& branch, std::string_view key, lock::LockTable& lock_table,
                        Wakeups& wakeups) {
  revoke_declared_grants(branch, key, lock_table, wakeups);
  append_wakeups(lock_table.revoke_reservation(branch.id, key), wakeups);
}

void revoke_unused_reservations(Branch& branch, lock::LockTable& lock_table, Wakeups& wakeups) {
  for (PlannedReservation& declared : branch.round->declared_reservations) {
    revoke_grant(branch, declared, lock_table, wakeups);
  }
  if (const auto run = std::move(branch.round->reserving_run)) {
    for (PlannedReservation& planned : run->reservations) {
      revoke_grant(branch, planned, lock_table, wakeups);
    }
  }
}

}  // namespace interlock::txn
