// What holds for a participant between any two events. The simulation checks it after each.
#include <algorithm>

#include "base/check.h"
#include "kv/write_batch.h"
#include "txn/participant/participant.h"

namespace interlock::txn {
namespace {

using State = Branch::State;

// Larger write sets are not compared with their locks, because that is quadratic.
constexpr std::size_t max_compared_write_bytes = 1024;

void check_writes_are_locked(std::string_view writes, const std::vector<lock::LockRequest>& locks) {
  kv::visit_writes(writes, [&](const kv::Write& write) {
    if (write.kind == kv::WriteKind::erase_range) return;
    lock::LockMode mode;
    for (const lock::LockRequest& held : locks) {
      if (held.key == write.key || (held.key < write.key && write.key < held.end_key))
        mode |= held.mode;
    }
    if (write.kind == kv::WriteKind::update) {
      const auto [assigned, added] = kv::get_changed_columns(write.value);
      CHECK(mode.covers({kv::ColumnMask::existence, assigned, added}));
    } else {
      CHECK(mode.covers(write.kind == kv::WriteKind::put ? lock::LockMode::for_update
                                                         : lock::LockMode::exclusive));
    }
  });
}

}  // namespace

void Participant::check_invariants() const {
  std::size_t lock_count = 0;
  for (const auto& [id, branch] : branches_) {
    CHECK(branch->id == id);
    lock_count += lock_table_.get_lock_count(id);
    const bool is_home = get_home_site(id) == context_.site;
    // A later leader's clock starts above the bound, so no lease may exceed it.
    CHECK(branch->lease <= context_.log.get_clock_bound());
    // Without a vote, a branch that loses a lock ends.
    CHECK(!branch->has_lost_locks || branch->state == State::prepared ||
          branch->state == State::decided);

    switch (branch->state) {
      case State::executing:
        CHECK(branch->round != nullptr);
        CHECK(branch->workspace != nullptr);
        break;
      case State::idle:
        CHECK(branch->round == nullptr);
        CHECK(branch->workspace != nullptr || is_home);
        break;
      case State::committing:
        CHECK(is_home);
        CHECK(branch->round == nullptr);
        break;
      case State::prepared: {
        CHECK(!is_home || branch->serial == 0 || context_.log.needs_witness());
        CHECK(branch->workspace == nullptr);
        // The vote, which ends the round, follows the prepare record.
        const auto* sealed = context_.log.find_prepared_writes(id);
        CHECK(sealed != nullptr || branch->round != nullptr || is_home);
        if (sealed != nullptr && !branch->has_downgraded_locks &&
            sealed->writes.size() <= max_compared_write_bytes) {
          check_writes_are_locked(sealed->writes, lock_table_.get_held_locks(id));
        }
        break;
      }
      case State::decided:
        CHECK(branch->has_lost_locks);
        break;
    }
  }
  // No lock outlives its branch.
  CHECK(lock_count == lock_table_.get_total_lock_count());
  rounds_.check_invariants();
}

// Each suspended round is where the event that resumes it will look for it.
void RoundExecutor::check_invariants() const {
  WriteCharge total_charge;
  std::size_t yielded_count = 0;
  for (const auto& [id, branch] : branches_) {
    total_charge.open_bytes += branch->write_charge.open_bytes;
    total_charge.sealed_bytes += branch->write_charge.sealed_bytes;
    const Suspension suspension = branch->round ? branch->round->suspension : Suspension::none;
    CHECK((suspension == Suspension::lock_wait) == lock_table_.get_waiting_request(id).has_value());
    if (!branch->round) continue;
    CHECK(suspension != Suspension::none);
    CHECK((suspension == Suspension::lock_wait) == branch->round->wait.has_value());
    CHECK((suspension == Suspension::lock_wakeup) ==
          (std::ranges::count(wakeups_, id, &lock::Wakeup::transaction) == 1));
    CHECK((suspension == Suspension::backpressure) ==
          (std::ranges::count(delayed_rounds_, id, &DelayedRound::id) == 1));
    CHECK((suspension == Suspension::next_turn) == yielded_ids_.contains(id));
    CHECK(suspension == Suspension::reply || branch->state == State::executing);
    yielded_count += suspension == Suspension::next_turn ? 1 : 0;
  }
  CHECK(yielded_count == yielded_ids_.size());
  CHECK(total_charge.open_bytes == write_account_.get_total().open_bytes);
  CHECK(total_charge.sealed_bytes == write_account_.get_total().sealed_bytes);
}

}  // namespace interlock::txn
