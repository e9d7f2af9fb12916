#include "txn/participant/lock_waits.h"

#include <fmt/format.h>

#include <algorithm>

#include "kv/text_table.h"
#include "txn/errors.h"

namespace interlock::txn {
namespace {

// Spreads timeouts, so that the members of a long cycle rarely abort together.
constexpr double timeout_jitter = 0.25;
// How soon a waiter past its timeout notices that a blocker now outranks it.
constexpr Duration rank_check_interval = 20ms;
// Covers the variation of a message's delay.
constexpr Duration notice_margin = 15ms;
// The longest timeout of a wait that may hold up a table locker.
constexpr Duration timeout_beside_table_locker = 400ms;
// A retry that is this much older than a holder has had a whole attempt to wait for such holders.
constexpr Duration min_preemption_age = kv::transaction_timeout + 5s;
// An older holder is never preempted, or a client that can never commit would make it starve.
constexpr Duration max_preempted_age = 2 * min_preemption_age;
// The longest wait for a predicted lock, but see get_skip_time().
constexpr Duration max_predicted_wait = 1s;
// A holder that has been at this site for so long is taken to be slow, and not deadlocked.
constexpr Duration min_slow_holder_age = 1s;

// In units of rank. A retry must be 3 s older than a table locker to overtake it, or to win their
// deadlock.
constexpr std::uint64_t table_locker_lead = std::uint64_t{Duration(3s).count()} << rank_time_shift;

const lock::LockRequest& get_request(const Branch& branch) {
  return branch.round->steps[branch.round->next_step].request;
}

proto::Precedence get_wait_precedence(const Branch& branch) {
  const LockStep& step = branch.round->steps[branch.round->next_step];
  const kv::OperationView& operation = branch.round->part->operations[step.operation_index];
  return !operation.locks.empty() && operation.locks.front().key == step.request.key
             ? operation.precedence
             : proto::PRECEDENCE_NONE;
}

bool may_preempt(proto::Precedence waiter, proto::Precedence holder) {
  if (waiter == proto::PRECEDENCE_REVOCATION) return holder < proto::PRECEDENCE_SUPERUSER;
  return waiter >= proto::PRECEDENCE_SCHEMA_CHANGE && holder < proto::PRECEDENCE_SCHEMA_CHANGE;
}

// True if the client chose the timeout, which is then never extended.
bool has_fixed_timeout(const Branch& branch) {
  return branch.round->request.timeouts_us_size() <= 1;
}

// Returns when `branch` gives up a predicted lock, whatever its timeout.
TimePoint get_skip_time(const Branch& branch) {
  if (!branch.round->is_part_predicted) return TimePoint::max();
  const LockWait& wait = *branch.round->wait;
  // That is an old retry in the round for its stalled lock, where it blocks no other rows.
  const bool has_longer_wait =
      has_priority(branch.rank) && wait.held_lock_count == 0 && !has_fixed_timeout(branch);
  return wait.start_time + (has_longer_wait ? max_priority_timeout_with_locks : max_predicted_wait);
}

bool outranks(const Branch& first, const Branch& second) {
  return std::pair(get_effective_rank(first.rank), first.id) <
         std::pair(get_effective_rank(second.rank), second.id);
}

// Returns how long before the first attempt of `blocker` that of `branch` started.
Duration get_age_difference(const Branch& branch, const Branch& blocker) {
  if (blocker.rank == lowest_rank) return {};  // Its age is unknown.
  return get_start_time(blocker.rank) - get_start_time(branch.rank);
}

// A table locker wins its deadlocks with older retries, except with these, which would starve.
bool is_starving_beside(const Branch& branch, const Branch& locker) {
  return has_priority(branch.rank) && has_priority(locker.rank) &&
         get_effective_rank(branch.rank) + table_locker_lead < get_effective_rank(locker.rank);
}

}  // namespace

LockWaits::LockWaits(LeaderContext& context, const BranchMap& branches,
                     const lock::LockTable& lock_table, KeyDescriber describe_key,
                     AbortHandler abort_round, RequeueHandler requeue_request,
                     SkipHandler skip_predicted_locks)
    : context_(context),
      branches_(branches),
      lock_table_(lock_table),
      describe_key_(std::move(describe_key)),
      abort_round_(std::move(abort_round)),
      requeue_request_(std::move(requeue_request)),
      skip_predicted_locks_(std::move(skip_predicted_locks)),
      statistics_(context.site) {}

void LockWaits::begin_wait(Branch& branch, std::size_t held_lock_count) {
  RoundProgress& round = *branch.round;
  const auto& timeouts = round.request.timeouts_us();
  const double timeout_us =
      timeouts.empty() ? 0 : timeouts[std::min<std::size_t>(held_lock_count, timeouts.size() - 1)];
  // A client's lock_timeout must not expire early.
  const double min_factor = has_fixed_timeout(branch) ? 1 : 1 - timeout_jitter;
  const Duration timeout(static_cast<Duration::rep>(
      timeout_us * context_.random.draw_uniform(min_factor, 1 + timeout_jitter)));
  LockWait& wait = round.wait.emplace(
      LockWait{context_.now, std::min(timeout, round.deadline - context_.now), held_lock_count});
  if (const SkippedWait* skipped = branch.skipped_wait.get();
      skipped != nullptr && skipped->key == get_request(branch).key &&
      skipped->blocker == get_first_blocker(branch.id)) {
    wait.earlier_wait_time = skipped->wait_time;
    wait.start_time -= skipped->wait_time;
    branch.skipped_wait.reset();
  }
  if (get_wait_precedence(branch) != proto::PRECEDENCE_NONE)
    wait.earlier_holders = lock_table_.get_blocking_holders(branch.id);
  const Duration notice_lead = get_notice_lead(branch);
  wait.is_notice_pending = notice_lead > 0us;
  set_timer(branch, std::max(wait.start_time + wait.timeout - notice_lead, context_.now));
  statistics_.record_wait(get_request(branch).key, context_.now);
  if (break_local_deadlocks(branch.id) && has_unhealthy_site()) handle_stalled_holders(branch);
}

void LockWaits::end_wait(Branch& branch, bool is_granted) {
  const std::optional<LockWait> wait = std::exchange(branch.round->wait, std::nullopt);
  if (!wait) return;
  timers_.erase({wait->timer_time, branch.id});
  histogram_.record_wait(wait->held_lock_count, context_.now - wait->start_time, is_granted);
  proto::PartResult& result = branch.round->result;
  result.set_lock_wait_count(result.lock_wait_count() + 1);
  result.set_lock_wait_us(result.lock_wait_us() +
                          (context_.now - wait->start_time - wait->earlier_wait_time).count());
}

void LockWaits::set_timer(Branch& branch, TimePoint time) {
  time = std::min(time, get_skip_time(branch));
  timers_.erase({std::exchange(branch.round->wait->timer_time, time), branch.id});
  timers_.emplace(time, branch.id);
}

void LockWaits::run_next_timer() {
  Branch& branch = *find_branch(branches_, timers_.begin()->second);
  LockWait& wait = *branch.round->wait;
  if (context_.now >= get_skip_time(branch)) return skip_predicted_wait(branch);
  if (std::exchange(wait.is_notice_pending, false)) {
    send_timeout_notice(branch);
    return set_timer(branch, wait.start_time + wait.timeout);
  }
  TimePoint time = extend_wait(branch);
  if (time <= context_.now && extend_catalog_wait(branch))
    time = context_.now + max_priority_timeout_with_locks;
  time = std::min(time, branch.round->deadline);
  if (time <= context_.now) return expire_wait(branch);
  set_timer(branch, time);
}

std::vector<TransactionId> LockWaits::list_blockers(TransactionId waiter) const {
  std::vector<TransactionId> blockers = lock_table_.get_blocking_holders(waiter);
  const std::vector<TransactionId> waiters = lock_table_.get_blocking_waiters(waiter);
  blockers.insert(blockers.end(), waiters.begin(), waiters.end());
  return blockers;
}

TransactionId LockWaits::get_first_blocker(TransactionId waiter) const {
  std::vector<TransactionId> blockers = lock_table_.get_blocking_holders(waiter);
  if (blockers.empty()) blockers = lock_table_.get_blocking_waiters(waiter);
  return blockers.empty() ? TransactionId{} : blockers.front();
}

bool LockWaits::outranks_blockers(const Branch& branch) const {
  return std::ranges::all_of(list_blockers(branch.id), [&](TransactionId blocker) {
    return outranks(branch, *find_branch(branches_, blocker));
  });
}

// Two transactions that wait for each other at two sites would both abort if their timeouts ended
// less than a one-way delay apart. So the lower rank announces its timeout a round trip ahead. If
// the notice arrives in time, the higher rank waits for that abort. If not, its own abort does.
Duration LockWaits::get_notice_lead(const Branch& branch) const {
  const proto::Execute& request = branch.round->request;
  if (!context_.contention.sends_timeout_notices || request.other_lock_count() == 0) return {};
  Duration round_trip{};
  for (const SiteId site : context_.get_sites()) {
    if (site == context_.site || (request.participant_sites() & get_site_bit(site)) == 0) continue;
    round_trip = std::max(round_trip, context_.round_trip_times.get_estimate(site));
  }
  return round_trip + notice_margin;
}

void LockWaits::send_timeout_notice(const Branch& branch) {
  if (outranks_blockers(branch)) return;
  const LockWait& wait = *branch.round->wait;
  const SiteMask sites = branch.round->request.participant_sites();
  for (const SiteId site : context_.get_sites()) {
    if (site == context_.site || (sites & get_site_bit(site)) == 0) continue;
    proto::TimeoutNotice& notice = *context_.outbox.get_message(site).add_timeout_notices();
    notice.set_transaction_id(to_integer(branch.id));
    notice.set_remaining_us(
        std::max(wait.start_time + wait.timeout - context_.now, Duration{}).count());
  }
}

void LockWaits::receive_timeout_notice(const proto::TimeoutNotice& notice) {
  if (Branch* branch = find_branch(branches_, TransactionId{notice.transaction_id()})) {
    branch->expected_abort_time = context_.now + Duration(notice.remaining_us()) + notice_margin;
  }
}

void LockWaits::receive_rank_notice(const proto::RankNotice& notice) {
  if (Branch* branch = find_branch(branches_, TransactionId{notice.transaction_id()})) {
    branch->rank = std::min(branch->rank, decode_rank(notice.rank()));
  }
}

// Every cycle has a member that does not outrank its blockers. That one is never extended, so
// timeouts still break every cycle.
TimePoint LockWaits::extend_wait(Branch& branch) {
  RoundProgress& round = *branch.round;
  LockWait& wait = *round.wait;
  if (has_fixed_timeout(branch)) return {};
  if (context_.contention.uses_wound_wait) return wound_holders(branch);
  // A table locker also outlasts the retries of the older transactions that it has made abort.
  if (table_lockers_.contains(branch.id) ||
      (has_priority(branch.rank) && outranks_blockers(branch))) {
    // One idle client must not block, through this waiter, rows that it never touched.
    const bool holds_locks = wait.held_lock_count > 0;
    const Duration timeout =
        std::max(max_priority_timeout_with_locks,
                 Duration(holds_locks ? 0 : round.request.priority_timeout_us()));
    // The blockers' own timeouts must pass first, even if the tables are longer than usual.
    if (wait.priority_timeout == 0us)
      wait.priority_timeout = std::max(wait.timeout * (holds_locks ? 2 : 1), timeout);
    // With any fixed limit, slower holders could take turns on its rows for ever.
    wait.timeout = std::max(wait.priority_timeout, get_min_age_difference(branch));
    preempt_holders(branch);
    // In a cycle with a table locker of higher rank or a starving retry, it must abort well before
    // that one. A schema change may so far have locked only as a reader here.
    const auto must_win = [&](TransactionId id) {
      const Branch& blocker = *find_branch(branches_, id);
      return table_lockers_.contains(id) || get_rank_class(blocker.rank) == RankClass::schema_change
                 ? outranks(blocker, branch)
                 : is_starving_beside(blocker, branch);
    };
    if (holds_locks && context_.now >= wait.start_time + wait.timeout / 2 &&
        std::ranges::any_of(list_blockers(branch.id), must_win)) {
      return {};
    }
    round.has_stalled = holds_locks && context_.now >= wait.start_time + wait.timeout;
    return std::min(wait.start_time + wait.timeout, context_.now + rank_check_interval);
  }
  if (std::exchange(wait.has_awaited_abort, true)) return {};
  TimePoint release_time{};
  for (const TransactionId id : lock_table_.get_blocking_holders(branch.id)) {
    const Branch& holder = *find_branch(branches_, id);
    if (!outranks(branch, holder) || holder.expected_abort_time <= context_.now) return {};
    release_time = std::max(release_time, holder.expected_abort_time);
  }
  return release_time;
}

// Returns when to look for new holders.
TimePoint LockWaits::wound_holders(const Branch& branch) {
  for (const TransactionId id : lock_table_.get_blocking_holders(branch.id)) {
    if (outranks(branch, *find_branch(branches_, id)))
      send_preemption(branch, id, /*is_forced=*/true);
  }
  return context_.now + rank_check_interval;
}

Duration LockWaits::get_min_age_difference(const Branch& branch) const {
  std::optional<Duration> min_difference;
  for (const TransactionId id : list_blockers(branch.id)) {
    const Branch& blocker = *find_branch(branches_, id);
    if (!outranks(branch, blocker)) return {};
    const Duration difference = get_age_difference(branch, blocker);
    min_difference = std::min(min_difference.value_or(difference), difference);
  }
  return min_difference.value_or(0us);
}

// An attempt waits for its locks one after another, so its waits may add up to more than its
// deadline. Hence the older it is, the sooner it ends each of them.
void LockWaits::preempt_holders(Branch& branch) {
  LockWait& wait = *branch.round->wait;
  const Duration age =
      std::min(wait.timeout, Duration(branch.round->request.priority_timeout_us()));
  if (age < min_preemption_age || wait.has_preempted ||
      get_rank_class(branch.rank) != RankClass::old_retry ||
      context_.now - wait.start_time <
          max_priority_timeout_with_locks * min_preemption_age.count() / age.count()) {
    return;
  }
  wait.has_preempted = true;
  for (const TransactionId id : lock_table_.get_blocking_holders(branch.id)) {
    const Branch& holder = *find_branch(branches_, id);
    const Duration difference = get_age_difference(branch, holder);
    if (difference >= min_preemption_age &&
        Duration(branch.round->request.priority_timeout_us()) - difference < max_preempted_age &&
        get_rank_class(holder.rank) != RankClass::schema_change) {
      send_preemption(branch, id, /*is_forced=*/false);
    }
  }
}

// Only its coordinator can abort a holder, which may commit within this site's lease.
void LockWaits::send_preemption(const Branch& waiter, TransactionId holder, bool is_forced) {
  proto::Preemption& preemption =
      *context_.outbox.get_message(get_home_site(holder)).add_preemptions();
  preemption.set_transaction_id(to_integer(holder));
  preemption.set_waiter_rank(static_cast<std::uint64_t>(waiter.rank));
  preemption.set_is_forced(is_forced);
}

bool LockWaits::extend_catalog_wait(Branch& branch) {
  const proto::Precedence precedence = get_wait_precedence(branch);
  if (precedence == proto::PRECEDENCE_NONE || has_fixed_timeout(branch)) {
    return false;
  }
  LockWait& wait = *branch.round->wait;
  std::vector<TransactionId> holders = lock_table_.get_blocking_holders(branch.id);
  // Each earlier waiter could cost a revocation two more timeouts. It overtakes them only behind a
  // holder that it may abort, or a queue of revocations would make other changes starve.
  // Revocations remain in order of age.
  const auto is_preemptible = [&](TransactionId id) {
    return may_preempt(precedence, find_branch(branches_, id)->precedence);
  };
  if (precedence == proto::PRECEDENCE_REVOCATION && std::ranges::any_of(holders, is_preemptible) &&
      !lock_table_.get_blocking_waiters(branch.id).empty()) {
    requeue_request_(branch, lock::Priority{get_rank_time(branch.rank)});
  }
  const std::vector<TransactionId> earlier_holders = std::exchange(wait.earlier_holders, holders);
  std::erase_if(holders,
                [&](TransactionId id) { return std::ranges::count(earlier_holders, id) == 0; });
  // The queue advances. A waiter without locks blocks nobody, and is in no cycle.
  if (holders.empty()) {
    wait.has_preempted = false;
    return wait.held_lock_count == 0;
  }
  if (std::exchange(wait.has_preempted, true) ||
      !std::ranges::all_of(holders, [&](TransactionId id) {
        const Branch& holder = *find_branch(branches_, id);
        // It has read the catalog here, and waits for the schema lock. Ranks decide that cycle.
        if (holder.precedence == proto::PRECEDENCE_NONE &&
            get_rank_class(holder.rank) == RankClass::schema_change && outranks(holder, branch) &&
            precedence != proto::PRECEDENCE_REVOCATION) {
          return false;
        }
        return may_preempt(precedence, holder.precedence);
      })) {
    return false;
  }
  for (const TransactionId id : holders)
    send_preemption(branch, id, precedence == proto::PRECEDENCE_REVOCATION);
  return true;
}

// A skip prolongs a deadlock by a round trip, which cost up to 13% of the throughput. So a wait
// that is probably in one aborts. See journal/predicted_locks.md.
bool LockWaits::skips_instead_of_abort(const Branch& branch) const {
  if (!branch.round->is_part_predicted) return false;
  const LockWait& wait = *branch.round->wait;
  if (has_fixed_timeout(branch) || wait.held_lock_count == 0) return true;
  return std::ranges::any_of(lock_table_.get_blocking_holders(branch.id), [&](TransactionId id) {
    const Branch& holder = *find_branch(branches_, id);
    return holder.first_caused_timeout_time < wait.start_time ||
           context_.now - holder.start_time >= min_slow_holder_age;
  });
}

void LockWaits::skip_predicted_wait(Branch& branch) {
  branch.skipped_wait = std::make_unique<SkippedWait>(
      SkippedWait{std::string(get_request(branch).key), get_first_blocker(branch.id),
                  context_.now - branch.round->wait->start_time});
  skip_predicted_locks_(branch);
}

void LockWaits::expire_wait(Branch& branch) {
  if (skips_instead_of_abort(branch)) return skip_predicted_wait(branch);
  const LockWait& wait = *branch.round->wait;
  const lock::LockRequest& request = get_request(branch);
  const TransactionId holder = get_first_blocker(branch.id);
  const kv::KeyDescription key = describe_key_(request.key);
  Error error(error_code::deadlock_detected,
              fmt::format("lock wait timed out on table \"{}\", key {}, at site {}", key.table_name,
                          key.key_text, context_.site));
  const Duration waited = context_.now - wait.start_time;
  error.detail = fmt::format(
      "Waited {:.1f} ms for a lock in {} mode behind transaction {} of site {}; timeout_ms={:.1f}, "
      "locks_held={}.",
      to_milliseconds(waited), lock::get_mode_name(request.mode), to_integer(holder),
      get_home_site(holder), to_milliseconds(std::min(wait.timeout, waited)), wait.held_lock_count);
  error.hint = "Retry the transaction.";
  error.table_name = key.table_name;
  record_timeout(branch, holder);
  abort_round_(branch, error);
}

void LockWaits::record_timeout(const Branch& branch, TransactionId blocker) {
  const LockWait& wait = *branch.round->wait;
  if (Branch* holder = find_branch(branches_, blocker)) {
    holder->first_caused_timeout_time = std::min(holder->first_caused_timeout_time, context_.now);
  }
  statistics_.record_timeout({context_.now, branch.id, blocker,
                              std::string(get_request(branch).key), wait.held_lock_count,
                              std::min(wait.timeout, context_.now - wait.start_time)});
}

// Only a new wait can close a cycle. The lowest rank in it aborts.
bool LockWaits::break_local_deadlocks(TransactionId waiter) {
  while (true) {
    const Branch* waiting = find_branch(branches_, waiter);
    if (waiting == nullptr || !waiting->round->wait) return false;
    const std::vector<TransactionId> cycle = lock_table_.find_cycle(waiter);
    if (cycle.empty()) return true;
    const auto victim_id = std::ranges::max_element(cycle, [&](auto first, auto second) {
      return outranks(*find_branch(branches_, first), *find_branch(branches_, second));
    });
    const TransactionId blocker = victim_id + 1 == cycle.end() ? cycle.front() : victim_id[1];
    Branch& victim = *find_branch(branches_, *victim_id);
    if (skips_instead_of_abort(victim)) {
      skip_predicted_wait(victim);
      continue;
    }
    const kv::KeyDescription key = describe_key_(get_request(victim).key);
    Error error(error_code::deadlock_detected,
                fmt::format("deadlock detected on table \"{}\", key {}, at site {}", key.table_name,
                            key.key_text, context_.site));
    error.detail = fmt::format(
        "Waited for a lock in {} mode behind transaction {} of site {}, in a cycle of {} "
        "transactions.",
        lock::get_mode_name(get_request(victim).mode), to_integer(blocker), get_home_site(blocker),
        cycle.size());
    error.hint = "Retry the transaction.";
    error.table_name = key.table_name;
    record_timeout(victim, blocker);
    victim.round->is_deadlock_victim = true;
    abort_round_(victim, error);
  }
}

bool LockWaits::has_unhealthy_site() const {
  return context_.has_site(SiteHealth::suspected) || context_.has_site(SiteHealth::unreachable);
}

// A wait for an in-doubt holder would last until its site is reachable, and would block the queue
// behind it, whatever its priority. While that site is only suspected, a waiter without locks
// stays, to outlast a failover. Any other holder may itself wait for the suspected site, so its
// coordinator is told.
void LockWaits::handle_stalled_holders(Branch& branch) {
  for (const TransactionId holder : lock_table_.get_blocking_holders(branch.id)) {
    const SiteId home_site = get_home_site(holder);
    const bool is_suspected = context_.is_suspected(home_site);
    if (context_.is_reachable(home_site) && !is_suspected) {
      if (!context_.has_site(SiteHealth::suspected)) continue;
      context_.outbox.get_message(home_site).add_blocking_ids(to_integer(holder));
      continue;
    }
    if (find_branch(branches_, holder)->state != Branch::State::prepared) continue;
    if (is_suspected && branch.round->wait->held_lock_count == 0) continue;
    if (branch.round->is_part_predicted) return skip_predicted_wait(branch);
    const kv::KeyDescription key = describe_key_(get_request(branch).key);
    return abort_round_(branch,
                        make_in_doubt_error(holder, key.table_name, key.key_text, context_.site));
  }
}

bool LockWaits::prioritize_table_lock(Branch& branch, const lock::LockRequest& request) {
  // The key space names the table, and one more byte the site.
  const bool writes_table = request.key.size() <= kv::key_space_size + 1 &&
                            request.end_key.starts_with(request.key) &&
                            !request.mode.is_read_only();
  if (!writes_table && get_rank_class(branch.rank) != RankClass::schema_change) return false;
  if (!context_.contention.is_priority_enabled) return false;
  branch.rank = add_priority(branch.rank);
  return table_lockers_.insert(branch.id).second;
}

// A retry that overtook a table locker at one site would deadlock with it at another, and lose.
lock::Priority LockWaits::get_queue_priority(const Branch& branch) const {
  if (!table_lockers_.contains(branch.id)) return get_lock_priority(branch.rank);
  return lock::Priority{get_effective_rank(branch.rank) - table_locker_lead};
}

// A table locker deadlocks with every transaction that has a lock on its table at one site and
// requests one at another. It also waits for all other deadlocks among the holders, while the whole
// table is blocked. Learned timeouts suit rare deadlocks, and would outlast its own.
void LockWaits::expire_waits_for_table_lockers() {
  absl::erase_if(table_lockers_,
                 [&](TransactionId id) { return find_branch(branches_, id) == nullptr; });
  if (table_lockers_.empty()) return;
  for (const auto& [time, id] : std::vector(timers_.begin(), timers_.end())) {
    Branch* branch = find_branch(branches_, id);
    if (branch == nullptr || !branch->round->wait || has_fixed_timeout(*branch) ||
        table_lockers_.contains(id)) {
      continue;
    }
    const LockWait& wait = *branch->round->wait;
    const bool may_hold_locks =
        wait.held_lock_count > 0 ||
        (branch->round->request.participant_sites() & ~get_site_bit(context_.site)) != 0;
    if (!may_hold_locks || context_.now < wait.start_time + timeout_beside_table_locker) continue;
    const std::vector<TransactionId> blockers = list_blockers(id);
    const auto may_be_held_up = [&](TransactionId locker_id) {
      const Branch* locker = find_branch(branches_, locker_id);
      return locker != nullptr && outranks(*locker, *branch) &&
             ((locker->round && locker->round->wait) ||
              std::ranges::count(blockers, locker_id) != 0);
    };
    if (std::ranges::none_of(table_lockers_, may_be_held_up)) {
      const auto is_winning_locker = [&, waiter_id = id](TransactionId locker_id) {
        const Branch* locker = find_branch(branches_, locker_id);
        if (locker == nullptr || is_starving_beside(*branch, *locker)) return false;
        // The locker may also wait for this retry, which waits for a third transaction.
        return std::ranges::count(blockers, locker_id) != 0 ||
               (locker->round && locker->round->wait &&
                std::ranges::count(lock_table_.get_blocking_holders(locker_id), waiter_id) != 0);
      };
      if (std::ranges::none_of(table_lockers_, is_winning_locker)) continue;
      // An older retry would outlast the locker in a deadlock. Its next attempt waits for this lock
      // without holding others, and keeps its rank.
      branch->round->has_stalled = true;
    }
    expire_wait(*branch);
  }
}

void LockWaits::sweep_timeouts() {
  expire_waits_for_table_lockers();
  if (!has_unhealthy_site()) return;
  for (const auto& [time, id] : std::vector(timers_.begin(), timers_.end())) {
    Branch* branch = find_branch(branches_, id);
    if (branch != nullptr && branch->round->wait) handle_stalled_holders(*branch);
  }
}

proto::TextTable LockWaits::get_lock_wait_rows() const {
  proto::TextTable table;
  for (const auto& [time, id] : timers_) {
    const Branch& branch = *find_branch(branches_, id);
    const LockWait& wait = *branch.round->wait;
    const lock::LockRequest& request = get_request(branch);
    const kv::KeyDescription key = describe_key_(request.key);
    const TransactionId holder = get_first_blocker(id);
    kv::add_text_row(table, context_.site, to_integer(id), get_home_site(id), key.table_name,
                     key.key_text, lock::get_mode_name(request.mode), to_integer(holder),
                     get_home_site(holder), wait.held_lock_count,
                     to_milliseconds(context_.now - wait.start_time), to_milliseconds(wait.timeout))
        .set_table_id(key.table_id);
  }
  return table;
}

proto::TextTable LockWaits::get_lock_rows(bool includes_granted) const {
  // These bound the time for which the listing holds the replica thread.
  constexpr std::size_t max_granted_count = 10'000;
  const std::size_t max_branch_count =
      max_granted_count / std::max<std::size_t>(branches_.size(), 10) + 1;
  proto::TextTable table;
  for (const auto& [id, branch] : branches_) {
    const auto add_row = [&](const lock::LockRequest& request, const auto& waited_us,
                             const auto& blockers) {
      const kv::KeyDescription key = describe_key_(request.key);
      kv::add_text_row(table, context_.site, to_integer(id), key.table_name, key.key_text,
                       lock::get_mode_name(request.mode), waited_us, blockers)
          .set_table_id(key.table_id);
    };
    if (branch->round && branch->round->wait) {
      std::vector<std::uint64_t> blockers;
      for (const TransactionId blocker : list_blockers(id)) blockers.push_back(to_integer(blocker));
      add_row(get_request(*branch), (context_.now - branch->round->wait->start_time).count(),
              fmt::join(blockers, ","));
    }
    if (!includes_granted) continue;
    const std::vector<lock::LockRequest> held_locks = lock_table_.get_held_locks(id);
    for (std::size_t index = 0; index < std::min(held_locks.size(), max_branch_count); ++index)
      add_row(held_locks[index], "", "");
  }
  return table;
}

}  // namespace interlock::txn
