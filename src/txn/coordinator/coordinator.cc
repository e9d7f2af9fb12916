#include "txn/coordinator/coordinator.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "base/check.h"
#include "base/prefetch.h"
#include "base/serialization.h"
#include "kv/error_conversion.h"
#include "kv/text_table.h"
#include "txn/errors.h"

namespace interlock::txn {
namespace {

using tuner::AttemptOutcome;

// The gateway's deadline is earlier than the coordinator's by the delay of the first round.
constexpr Duration deadline_margin = 2s;

// A lease with less than this left is renewed in the background, so that no round waits for it.
constexpr Duration lease_renewal_margin = 1s;
// Below it, delaying the home part is not worth a wake-up of the thread.
constexpr Duration min_home_part_round_trip = 2ms;
constexpr Duration max_serial_backoff = 2s;

auto get_gateway_key(const proto::GatewayAddress& gateway) {
  return std::tuple(gateway.node(), gateway.index(), gateway.incarnation());
}

proto::Error make_abandoned_error() {
  return kv::encode_error(Error(error_code::serialization_failure, "the transaction was aborted"));
}

// `predicted_locks` is empty, or a proto::Part with one operation, which then runs first.
void move_parts(std::string predicted_locks, proto::EncodedPart& part, proto::Execute& execute) {
  if (!predicted_locks.empty()) {
    execute.set_has_predicted_locks(true);
    proto::PartResult empty_result;
    empty_result.add_results();
    proto::ValidatedPart& predicted = *execute.add_earlier_parts();
    predicted.set_part(std::move(predicted_locks));
    predicted.set_expected_results(serialize_message(empty_result));
  }
  for (proto::ValidatedPart& earlier : *part.mutable_earlier_parts()) {
    *execute.add_earlier_parts() = std::move(earlier);
  }
  execute.set_part(std::move(*part.mutable_part()));
  if (part.expected_results().empty()) return;
  execute.set_expected_results(std::move(*part.mutable_expected_results()));
}

}  // namespace

Coordinator::SiteState* Coordinator::Transaction::find_site(SiteId site) {
  auto* const found = std::ranges::find(sites, site, &SiteState::site);
  return found == sites.end() ? nullptr : found;
}

Coordinator::Coordinator(LeaderContext& context, Participant& home_participant,
                         CommitDelivery& delivery, tuner::Tuner& tuner,
                         GatewaySender send_to_gateway)
    : context_(context),
      home_participant_(home_participant),
      delivery_(delivery),
      tuner_(tuner),
      send_to_gateway_(std::move(send_to_gateway)),
      ids_(context.site, context.term) {
  context.on_catalog_prepare = [this] { withdraw_open_intents(); };
}

Coordinator::Transaction* Coordinator::find_transaction(TransactionId id) const {
  const std::unique_ptr<Transaction>* found = transactions_.find(id);
  if (found == nullptr) return nullptr;
  prefetch_object(**found);
  return found->get();
}

void Coordinator::receive_gateway_request(proto::GatewayRequest request) {
  const proto::GatewayAddress& gateway = request.gateway();
  GatewayState& state = gateways_[get_gateway_key(gateway)];
  state.heard_time = context_.now;
  if (request.body_case() == proto::GatewayRequest::BODY_NOT_SET)
    state.waiting_count = request.waiting_count();
  statistics_.refusal_count += request.refusal_count();
  statistics_.commit_count += request.uncoordinated_commit_count();
  statistics_.read_only_commit_count += request.uncoordinated_commit_count();
  if (request.has_round())
    return receive_round(gateway, std::move(*request.mutable_round()), request.is_maintenance());
  if (request.has_status()) {
    if (request.status().abort()) {
      abandon_transaction(TransactionId{request.status().transaction_id()},
                          request.expects_retry());
    }
    return receive_status_request(gateway, request.status());
  }
  if (request.has_abandoned_id()) {
    return abandon_transaction(TransactionId{request.abandoned_id()}, request.expects_retry());
  }
  if (!request.has_id_block() || stop_deadline_) return;
  if (const std::optional<TransactionId> first_id = ids_.issue_block(context_.now)) {
    proto::GatewayReply reply;
    reply.set_first_id(to_integer(*first_id));
    send_to_gateway_(gateway, std::move(reply));
  }
}

void Coordinator::receive_round(const proto::GatewayAddress& gateway, proto::RoundRequest request,
                                bool is_maintenance) {
  const TransactionId id{request.transaction_id()};
  if (get_home_term(id) != context_.term) {
    proto::GatewayReply reply;
    reply.set_leader_term(context_.term);
    return send_to_gateway_(gateway, std::move(reply));
  }
  if (Transaction* transaction = find_transaction(id)) {
    if (transaction->phase != Phase::idle ||
        request.round_number() != transaction->request.round_number() + 1) {
      return;  // A duplicate.
    }
    transaction->request = std::move(request);
    retries_.record_round(transaction->attempt, transaction->request, context_.now);
    return start_round(*transaction);
  }
  if (!ids_.claim_id(id) || request.round_number() != 1) {
    // Only this leader can commit the id, so its own log is enough to tell.
    if (context_.log.get_logged_status(id) == proto::TRANSACTION_ABORTED) {
      send_abort_reply(gateway, id, make_abandoned_error());
    }
    return;
  }
  Transaction& transaction = *(transactions_[id] = std::make_unique<Transaction>());
  transaction.id = id;
  transaction.gateway = gateway;
  // The leader of a recovering site runs no job but the recovery.
  transaction.is_maintenance = is_maintenance && context_.is_recovering();
  transaction.deadline = context_.now + Duration(request.remaining_us());
  transaction.request = std::move(request);
  const Attempt& attempt = transaction.attempt =
      retries_.begin_attempt(gateway, transaction.request, context_.now, context_.read_clock());
  // An attempt with other keys may be the next transaction of a client that never retries.
  const bool is_retry = attempt.retry_count > 0 && !attempt.has_diverged;
  tuner_.record_attempt_start(context_.now,
                              is_retry ? context_.now - attempt.previous_end_time : 0us);
  if (const Backoff backoff = retries_.get_backoff(attempt); backoff.delay > 0us) {
    backoff_queue_.add_retry(id, attempt.first_start_time, backoff, context_.now);
  } else {
    admission_queue_.push_back(id);
  }
}

void Coordinator::receive_status_request(const proto::GatewayAddress& gateway,
                                         const proto::StatusRequest& request) {
  const TransactionId id{request.transaction_id()};
  const auto send_status = [this, gateway, id](proto::TransactionStatus status) {
    proto::GatewayReply reply;
    reply.mutable_status()->set_transaction_id(to_integer(id));
    reply.mutable_status()->set_status(status);
    send_to_gateway_(gateway, std::move(reply));
  };
  if (request.abort()) return resolve_status(id, send_status);
  Transaction* transaction = find_transaction(id);
  if (transaction != nullptr && transaction->phase != Phase::idle &&
      transaction->request.round_number() == request.round_number()) {
    send_status(proto::TRANSACTION_PENDING);
    if (request.interrupt()) interrupt_round(*transaction);
    if (request.has_catalog_version())
      transaction->request.set_catalog_version(request.catalog_version());
    // The gateway may have missed the reply of check_catalog_version().
    if (transaction->request.has_catalog_version()) try_finish_round(*transaction);
  }
}

// The gateway repeats its request until the round ends, so a part that has not started is not lost.
// A request without a part has operations from before the savepoint, which must not fail.
void Coordinator::interrupt_round(Transaction& transaction) {
  for (const SiteState& site : transaction.sites) {
    if (site.is_reply_pending && site.round_number > 0 && site.part_index >= 0)
      add_lease_request(transaction, site).set_interrupt(true);
  }
}

void Coordinator::abandon_transaction(TransactionId id, bool expects_retry) {
  ids_.claim_id(id);
  Transaction* transaction = find_transaction(id);
  if (transaction != nullptr && !transaction->has_outcome()) {
    // Only a shorter transaction_timeout gives a retryable error during a round.
    if (expects_retry && transaction->phase == Phase::executing)
      transaction->deadline = context_.now;
    // The gateway enforces the deadline too, and may do so first.
    const bool is_late = context_.now + sweep_interval >= transaction->deadline;
    const AbortCause cause = expects_retry ? AbortCause::failed_validation : AbortCause::rollback;
    abort_transaction(*transaction, make_abandoned_error(), is_late ? AbortCause::failure : cause);
  }
}

void Coordinator::resolve_status(TransactionId id,
                                 std::function<void(proto::TransactionStatus)> on_status) {
  context_.log.confirm_leadership([this, id, on_status = std::move(on_status)] {
    const Transaction* transaction = find_transaction(id);
    if (transaction != nullptr && transaction->phase >= Phase::committing) {
      // A follower may have applied the record, and acknowledged the commit, before this node.
      return context_.log.wait_for_witness(
          std::bind_front(on_status, proto::TRANSACTION_COMMITTED));
    }
    if (transaction != nullptr || ids_.is_future_id(id) || context_.log.has_intent(id)) {
      return on_status(proto::TRANSACTION_PENDING);
    }
    ids_.claim_id(id);
    const proto::TransactionStatus status = context_.log.get_logged_status(id);
    if (!context_.log.needs_witness()) return on_status(status);
    // A successor in another region could still find an intent that this log has withdrawn or lost.
    context_.log.wait_for_witness(std::bind_front(on_status, status));
  });
}

void Coordinator::admit_transactions() {
  while (const std::optional<TransactionId> id = backoff_queue_.take_due_retry(context_.now)) {
    admission_queue_.push_back(*id);
  }
  if (stop_deadline_) return;
  start_batches();
  while (const std::optional<TransactionId> id = remote_admission_.take_ready_waiter())
    try_admit(*find_transaction(*id));
  while (!admission_queue_.empty()) {
    Transaction* transaction = find_transaction(admission_queue_.front());
    admission_queue_.pop_front();
    if (transaction != nullptr) try_admit(*transaction);
  }
}

void Coordinator::try_admit(Transaction& transaction) {
  if (needs_suspected_site(transaction)) {
    remote_admission_.remove_waiter(transaction.id);
    return postponed_ids_.push_back(transaction.id);
  }
  SiteMask sites = 0;
  for (const proto::EncodedPart& part : transaction.request.parts()) {
    // start_round() refuses an invalid or unreachable site at once.
    if (context_.is_valid_site(part.site()) && context_.is_reachable(part.site()))
      sites |= get_site_bit(part.site());
  }
  sites &= transaction.attempt.has_client ? ~get_site_bit(context_.site) : 0;
  if (!remote_admission_.try_admit(transaction.id, sites, transaction.attempt.first_start_time,
                                   context_.now))
    return;
  transaction.admitted_sites = sites;
  retries_.verify_claim(transaction.attempt);
  transaction.serial = next_serial_++;
  running_serials_.insert(transaction.serial);
  start_round(transaction);
}

void Coordinator::report_queue_delay(Duration delay) {
  for (const auto& [key, state] : gateways_) {
    proto::GatewayAddress gateway;
    gateway.set_node(std::get<0>(key));
    gateway.set_index(std::get<1>(key));
    gateway.set_incarnation(std::get<2>(key));
    proto::GatewayReply reply;
    reply.set_queue_delay_us(delay.count());
    send_to_gateway_(gateway, std::move(reply));
  }
}

std::size_t Coordinator::count_admission_waiters() const {
  std::size_t waiting_count = remote_admission_.get_waiting_count();
  for (const auto& [key, state] : gateways_) waiting_count += state.waiting_count;
  return waiting_count;
}

bool Coordinator::needs_suspected_site(const Transaction& transaction) const {
  return context_.has_site(SiteHealth::suspected) &&
         std::ranges::any_of(transaction.request.parts(), [this](const proto::EncodedPart& part) {
           return context_.is_suspected(part.site());
         });
}

void Coordinator::abort_if_stalled(TransactionId id) {
  Transaction* transaction = find_transaction(id);
  if (transaction == nullptr || transaction->phase != Phase::executing) return;
  for (const SiteState& site : transaction->sites) {
    if (!site.is_reply_pending || !context_.is_suspected(site.site)) continue;
    return abort_transaction(
        *transaction,
        kv::encode_error(make_site_error(
            site.site, "does not answer, and another transaction waits for this one's locks")));
  }
}

void Coordinator::receive_preemption(const proto::Preemption& preemption) {
  Transaction* transaction = find_transaction(TransactionId{preemption.transaction_id()});
  if (transaction == nullptr || transaction->has_outcome() || !transaction->attempt.has_client) {
    return;
  }
  const bool is_older_retry =
      (transaction->attempt.retry_count > 0 ||
       aborted_changes_.contains(transaction->attempt.signature.session_hash) ||
       get_rank_class(transaction->rank) == RankClass::old_retry) &&
      get_rank_time(transaction->rank) < get_rank_time(decode_rank(preemption.waiter_rank()));
  if (is_older_retry && !preemption.is_forced()) return;
  Error error(error_code::serialization_failure,
              get_rank_class(decode_rank(preemption.waiter_rank())) == RankClass::schema_change
                  ? "the transaction was aborted, because a schema change waited for its lock on "
                    "the catalog"
                  : "the transaction was aborted, because a much older retry waited for its lock");
  error.hint = "Retry the transaction.";
  abort_transaction(*transaction, kv::encode_error(error));
}

void Coordinator::forget_gateways(NodeId node) {
  absl::erase_if(gateways_, [node](const auto& entry) { return std::get<0>(entry.first) == node; });
}

proto::TextTable Coordinator::get_speculation_rows() const {
  proto::TextTable table;
  kv::add_text_row(table, context_.site, statistics_.validated_count,
                   statistics_.failed_validation_count);
  return table;
}

std::uint64_t Coordinator::get_watermark() const {
  return running_serials_.empty() ? next_serial_ : *running_serials_.begin();
}

void Coordinator::start_round(Transaction& transaction) {
  transaction.phase = Phase::executing;
  if (transaction.request.commit()) assigner_clocks_.begin_commit(transaction.required_clocks);
  update_rank(transaction);
  for (SiteState& site : transaction.sites) site.part_index = -1;
  transaction.is_preliminary_round = request_stalled_lock(transaction);
  if (transaction.is_preliminary_round) return send_requests(transaction);
  if (const std::optional<Error> error = enlist_sites(transaction)) {
    return abort_transaction(transaction, kv::encode_error(*error));
  }
  // A last round requests all that it needs anyway.
  if (!transaction.request.commit()) {
    const RememberedLocks* locks = retries_.take_remembered_locks(transaction.attempt);
    // Locks at the home site alone would save no round trip.
    if (locks != nullptr && std::ranges::any_of(locks->get_parts(), [this](const auto& part) {
          return part.site() != context_.site;
        })) {
      for (const proto::EncodedPart& part : locks->get_parts()) request_locks(transaction, part);
    }
  }
  send_requests(transaction);
}

// The rank is set before the first lock. It rises later only if that round shows the transaction to
// be a retry, starving work or a schema change.
void Coordinator::update_rank(Transaction& transaction) {
  Attempt& attempt = transaction.attempt;
  LogicalTime serial_time = attempt.first_serial_time;
  RankClass rank_class = RankClass::ordinary;
  if (context_.contention.is_priority_enabled) {
    std::optional<Duration> age = retries_.find_age(attempt);
    if (const Duration min_age(transaction.request.min_age_us()); min_age > age.value_or(0us))
      age = min_age;
    if (age && *age >= context_.contention.priority_age) {
      rank_class = RankClass::old_retry;
      const TimePoint start_time = attempt.start_time - *age;
      transaction.priority_start_time = std::min(transaction.priority_start_time, start_time);
      // Unless the age is a guess, this is 0, and every attempt has the same rank.
      const Duration shift = start_time - attempt.first_start_time;
      serial_time = std::max<std::int64_t>(
          static_cast<std::int64_t>(serial_time.get_value()) + shift.count(), 0);
    }
    if (context_.contention.uses_wound_wait) rank_class = RankClass::old_retry;
    if (transaction.request.is_schema_change()) rank_class = RankClass::schema_change;
  }
  if (rank_class == RankClass::schema_change) {
    const auto aborted = aborted_changes_.find(attempt.signature.session_hash);
    if (aborted != aborted_changes_.end())
      transaction.rank = std::min(transaction.rank, aborted->second.rank);
  }
  transaction.rank = std::min(transaction.rank, make_rank(rank_class, serial_time, context_.site));
}

// Returns true if a lock needs a round of its own, while the transaction holds no other.
bool Coordinator::request_stalled_lock(Transaction& transaction) {
  if (!transaction.sites.empty()) return false;
  RememberedLocks* locks = retries_.find_remembered_locks(transaction.attempt);
  const auto stalled_lock = locks == nullptr ? std::nullopt : locks->take_stalled_lock();
  if (stalled_lock) request_locks(transaction, *stalled_lock);
  return !transaction.sites.empty();
}

// The locks are only a prediction, so they must not make the transaction need a failed site.
void Coordinator::request_locks(Transaction& transaction, const proto::EncodedPart& locks) {
  if (!context_.is_reachable(locks.site()) || context_.is_suspected(locks.site())) return;
  SiteState& site = enlist_site(transaction, locks.site());
  site.predicted_locks = locks.part();
  site.lock_count = std::max(site.lock_count, locks.lock_count());
}

bool Coordinator::needs_request(const Transaction& transaction, const SiteState& site) {
  return site.part_index >= 0 || !site.predicted_locks.empty() ||
         (transaction.request.commit() && !transaction.is_preliminary_round && site.has_writes);
}

void Coordinator::send_requests(Transaction& transaction) {
  const proto::RoundRequest& round = transaction.request;
  transaction.lock_count = 0;
  absl::InlinedVector<SiteState*, 8> remote_sites;
  Duration longest_round_trip{};
  for (SiteState& site : transaction.sites) {
    if (site.part_index >= 0) site.lock_count += round.parts(site.part_index).lock_count();
    transaction.lock_count += site.lock_count;
    if (site.site == context_.site || !needs_request(transaction, site)) continue;
    remote_sites.push_back(&site);
    longest_round_trip =
        std::max(longest_round_trip, context_.round_trip_times.get_estimate(site.site));
  }
  for (SiteState* site : remote_sites) send_execute(transaction, *site);
  if (!remote_sites.empty()) ++transaction.remote_round_count;
  send_rank_notices(transaction);
  schedule_home_part(transaction, longest_round_trip);
  try_finish_round(transaction);
}

// A site that knows only a lower rank would extend the waits for the transaction's locks, so no
// member of a cycle might time out before it does.
void Coordinator::send_rank_notices(Transaction& transaction) {
  if (!has_priority(transaction.rank)) return;
  for (SiteState& site : transaction.sites) {
    if (site.round_number == 0 || site.rank == transaction.rank) continue;
    site.rank = transaction.rank;
    proto::RankNotice& notice = *context_.outbox.get_message(site.site).add_rank_notices();
    notice.set_transaction_id(to_integer(transaction.id));
    notice.set_rank(static_cast<std::uint64_t>(transaction.rank));
  }
}

// Starts the home part when the remote parts arrive at their sites. Its locks are then held half as
// long, it still has time to wait before the votes return, and all sites see transactions in nearly
// the same order, which prevents most deadlocks. See journal/lock_scheduling.md.
void Coordinator::schedule_home_part(Transaction& transaction, Duration longest_round_trip) {
  SiteState* home = transaction.find_site(context_.site);
  if (home == nullptr || !needs_request(transaction, *home)) return log_intent(transaction);
  if (longest_round_trip < min_home_part_round_trip || !context_.contention.delays_home_part)
    return send_execute(transaction, *home);
  const Duration delay = context_.log.needs_witness() && transaction.request.commit()
                             ? choose_intent_delay(longest_round_trip)
                             : longest_round_trip / 2;
  // The other sites read the requests at a tick too.
  const TimePoint start_time = find_next_multiple(context_.now + delay, context_.tick_interval);
  home->is_reply_pending = true;
  if (home->part_index >= 0)
    home_participant_.load_rows(transaction.request.parts(home->part_index).part(), start_time);
  deferred_home_parts_.emplace(start_time, transaction.id);
}

void Coordinator::start_due_home_parts() {
  while (!deferred_home_parts_.empty() && deferred_home_parts_.begin()->first <= context_.now) {
    const TransactionId id = deferred_home_parts_.begin()->second;
    deferred_home_parts_.erase(deferred_home_parts_.begin());
    if (Transaction* transaction = find_transaction(id)) {
      send_execute(*transaction, *transaction->find_site(context_.site));
    }
  }
}

TimePoint Coordinator::get_next_deadline() const {
  if (batcher_.has_ready_batch() && !stop_deadline_) return context_.now;
  return std::min(
      deferred_home_parts_.empty() ? TimePoint::max() : deferred_home_parts_.begin()->first,
      backoff_queue_.get_next_deadline());
}

Coordinator::SiteState& Coordinator::enlist_site(Transaction& transaction, SiteId site_id) {
  if (SiteState* site = transaction.find_site(site_id)) return *site;
  const bool is_home = site_id == context_.site;
  return transaction.sites.emplace_back(
      SiteState{site_id, is_home ? context_.term : context_.failure_detector.get_term(site_id)});
}

// Assigns the round's parts to sites. Fails, before any lock is taken, if one is unreachable.
std::optional<Error> Coordinator::enlist_sites(Transaction& transaction) {
  const auto& parts = transaction.request.parts();
  for (int index = 0; index < parts.size(); ++index) {
    const SiteId site_id = parts[index].site();
    const SiteState* site = transaction.find_site(site_id);
    if (site_id < 1 || site_id > context_.vote_times.size() ||
        (site != nullptr && site->part_index >= 0)) {
      return Error(error_code::internal_error,
                   fmt::format("the round has an unknown or repeated site={}", site_id));
    }
    if (!context_.is_valid_site(site_id)) return make_removed_site_error(site_id);
    if (!context_.is_reachable(site_id)) return make_unreachable_error(site_id);
    enlist_site(transaction, site_id).part_index = index;
    transaction.results.Add();
  }
  return std::nullopt;
}

void Coordinator::send_execute(Transaction& transaction, SiteState& site) {
  proto::RoundRequest& round = transaction.request;
  proto::EncodedPart no_part;
  proto::EncodedPart& part = site.part_index >= 0 ? *round.mutable_parts(site.part_index) : no_part;
  const std::size_t byte_count = estimate_size(part) + site.predicted_locks.size();
  if ((!part.expected_results().empty() || !part.earlier_parts().empty()) &&
      !std::exchange(transaction.is_validated, true)) {
    ++statistics_.validated_count;
  }
  site.is_reply_pending = true;
  site.rank = transaction.rank;
  site.request_arrival_time = context_.now + get_transfer_allowance(byte_count);
  site.next_probe_time = context_.now + probe_delay;
  site.progress_deadline = site.request_arrival_time + progress_timeout;

  proto::Execute& execute = *context_.outbox.get_message(site.site, byte_count).add_executes();
  execute.set_transaction_id(to_integer(transaction.id));
  execute.set_serial(transaction.serial);
  execute.set_is_maintenance(transaction.is_maintenance);
  execute.set_round_number(++site.round_number);
  execute.set_participant_term(site.term);
  execute.set_prepare(round.commit() && !transaction.is_preliminary_round);
  execute.set_logs_lease(execute.prepare() && context_.log.needs_witness());
  execute.set_rank(static_cast<std::uint64_t>(transaction.rank));
  execute.set_remaining_us(std::max(transaction.deadline - context_.now, Duration{}).count());
  if (byte_count == 0) return;
  move_parts(std::exchange(site.predicted_locks, {}), part, execute);
  if (has_priority(transaction.rank)) {
    // It grows with the age, so that a lock that is no longer needed at most doubles the latency. A
    // schema change blocks its whole table while it waits.
    const TimePoint start_time =
        std::min(transaction.priority_start_time, transaction.attempt.first_start_time);
    Duration age = round.is_schema_change() ? 0us : context_.now - start_time;
    // A greater age aborts holders, which only helps a retry whose waits exceed its deadline. One
    // that fails for another reason, such as an unreachable site, would abort them for ever.
    // One holder can outlast a short deadline, so during an outage only a series of misses counts.
    const Duration min_missed_time = context_.has_site(SiteHealth::unreachable)
                                         ? kv::transaction_timeout - deadline_margin
                                         : 0us;
    if (age > kv::transaction_timeout &&
        !retries_.follows_missed_deadlines(transaction.attempt, min_missed_time))
      age = kv::transaction_timeout;
    execute.set_priority_timeout_us(std::max(age, max_priority_timeout_with_locks).count());
  }
  execute.set_other_lock_count(transaction.lock_count - site.lock_count);
  SiteMask participant_sites = 0;
  for (const SiteState& other : transaction.sites) participant_sites |= get_site_bit(other.site);
  execute.set_participant_sites(participant_sites);
  const auto add_timeout = [&](Duration timeout) {
    execute.add_timeouts_us(std::min(timeout, 2 * kv::transaction_timeout).count());
  };
  if (round.lock_timeout_us() != 0) return add_timeout(Duration(round.lock_timeout_us()));
  execute.mutable_timeouts_us()->Reserve(tuner::timeout_table_size);
  std::ranges::for_each(tuner_.get_timeouts(), add_timeout);
}

void Coordinator::prefetch_replies(const proto::SiteMessage& message) const {
  for (const proto::ExecuteReply& reply : message.execute_replies())
    transactions_.prefetch_slot(TransactionId{reply.transaction_id()});
  for (const proto::ExecuteReply& reply : message.execute_replies())
    find_transaction(TransactionId{reply.transaction_id()});
}

void Coordinator::receive_execute_reply(SiteId source, proto::ExecuteReply& reply) {
  Transaction* transaction = find_transaction(TransactionId{reply.transaction_id()});
  SiteState* site = transaction == nullptr ? nullptr : transaction->find_site(source);
  if (site == nullptr || !site->is_reply_pending || reply.round_number() != site->round_number ||
      transaction->has_outcome()) {
    return;
  }
  // Any other abort may come from a site that has logged a prepare all the same.
  const bool is_unprepared = reply.has_abort()
                                 ? reply.differing_result_number() != 0 ||
                                       reply.abort().code() == error_code::deadlock_detected
                                 : reply.logged_lease() == 0;
  const bool is_last_round = transaction->request.commit() && !transaction->is_preliminary_round;
  if (is_last_round && is_unprepared && source != context_.site) transaction->lacks_vote = true;
  if (!reply.has_abort()) site->lock_report.clear();
  site->is_lock_report_new = true;
  if (!reply.lock_report().empty()) site->lock_report = std::move(*reply.mutable_lock_report());
  if (reply.differing_result_number() != 0) {
    ++statistics_.failed_validation_count;
    proto::RoundReply details;
    details.set_differing_site(source);
    details.set_differing_result_number(reply.differing_result_number());
    return abort_transaction(*transaction, reply.abort(), AbortCause::failed_validation, details);
  }
  if (reply.has_abort()) {
    AbortCause cause = AbortCause::failure;
    if (reply.abort().code() == error_code::deadlock_detected) {
      cause = reply.is_deadlock_victim() ? AbortCause::local_deadlock : AbortCause::lock_timeout;
    }
    return abort_transaction(*transaction, reply.abort(), cause);
  }
  site->vote_time = reply.vote_time();
  site->logged_lease = reply.logged_lease();
  site->is_reply_pending = false;
  site->next_probe_time = {};
  site->lease = std::max<LogicalTime>(site->lease, reply.lease());
  site->lock_count = reply.lock_count();
  site->has_writes = reply.has_writes();
  assigner_clocks_.record_vote(reply, transaction->required_clocks);
  transaction->timestamp = std::max<LogicalTime>(transaction->timestamp, reply.clock());
  transaction->has_failed = transaction->has_failed || reply.has_failed();
  if (site->part_index >= 0) {
    transaction->results[site->part_index] = std::move(*reply.mutable_result());
  }
  const std::size_t result_bytes = estimate_size(transaction->results);
  if (const auto error = std::ranges::any_of(transaction->sites, &SiteState::is_reply_pending)
                             ? transaction->waiting_results.reserve_bytes(context_, result_bytes)
                             : transaction->waiting_results.reserve_reply_bytes(
                                   context_, transaction->gateway.node(), result_bytes)) {
    return abort_transaction(*transaction, kv::encode_error(*error));
  }
  if (source == context_.site) log_intent(*transaction);
  try_finish_round(*transaction);
}

void Coordinator::send_lease_request(const Transaction& transaction, SiteState& site) {
  if (context_.now < site.next_probe_time) return;
  site.next_probe_time = context_.now + probe_interval;
  add_lease_request(transaction, site);
}

proto::LeaseRequest& Coordinator::add_lease_request(const Transaction& transaction,
                                                    const SiteState& site) {
  proto::LeaseRequest& request = *context_.outbox.get_message(site.site).add_lease_requests();
  request.set_transaction_id(to_integer(transaction.id));
  request.set_round_number(site.round_number);
  request.set_participant_term(site.term);
  return request;
}

void Coordinator::extend_progress_deadlines(SiteId source, const proto::SiteMessage& message) {
  for (const proto::LeaseReply& reply : message.lease_replies()) {
    if (reply.prepare_bytes() == 0) continue;
    Transaction* transaction = find_transaction(TransactionId{reply.transaction_id()});
    if (SiteState* site = transaction == nullptr ? nullptr : transaction->find_site(source)) {
      site->progress_deadline =
          std::max(site->progress_deadline,
                   context_.now + get_transfer_allowance(reply.prepare_bytes()) + progress_timeout);
    }
  }
}

void Coordinator::receive_lease_reply(SiteId source, const proto::LeaseReply& reply) {
  Transaction* transaction = find_transaction(TransactionId{reply.transaction_id()});
  SiteState* site = transaction == nullptr ? nullptr : transaction->find_site(source);
  if (site == nullptr || transaction->has_outcome()) return;
  if (site->is_reply_pending && reply.round_number() == site->round_number &&
      !reply.is_executing() && context_.now >= site->request_arrival_time) {
    return abort_transaction(
        *transaction, kv::encode_error(make_site_error(source, "lost a request or its reply")));
  }
  if (reply.lease() == 0) {
    // In the first round, the probe may have overtaken the request.
    if (reply.round_number() == 1 && (site->is_reply_pending || site->round_number > 1)) return;
    return abort_transaction(*transaction, kv::encode_error(make_lost_locks_error(source)));
  }
  site->lease = std::max<LogicalTime>(site->lease, reply.lease());
  if (reply.is_executing()) {
    site->progress_deadline = std::max(site->progress_deadline, context_.now + progress_timeout);
  }
  try_finish_round(*transaction);
}

void Coordinator::receive_clock(SiteId source, const proto::SiteMessage& message) {
  remote_admission_.record_queue_delay(source, Duration(message.queue_delay_us()), context_.now);
  try_finish_rounds(assigner_clocks_.receive_message(source, message));
}

void Coordinator::try_finish_rounds(const std::vector<TransactionId>& ids) {
  for (const TransactionId id : ids) {
    if (Transaction* transaction = find_transaction(id)) try_finish_round(*transaction);
  }
}

void Coordinator::try_finish_round(Transaction& transaction) {
  if (transaction.phase != Phase::executing ||
      std::ranges::any_of(transaction.sites, &SiteState::is_reply_pending)) {
    return;
  }
  if (transaction.is_preliminary_round) return start_round(transaction);
  const proto::RoundRequest& round = transaction.request;
  const bool is_logged =
      round.commit() && !transaction.has_failed &&
      (round.record_outcome() || std::ranges::any_of(transaction.sites, &SiteState::has_writes));
  CHECK(!context_.catalog.has_unapplied_prepare(transaction.id));
  const bool is_too_large = estimate_size(transaction.results) > kv::max_transaction_bytes;
  if (is_logged && !is_too_large && try_commit_implicitly(transaction)) return;
  if (is_logged &&
      !assigner_clocks_.check_requirements(transaction.id, transaction.required_clocks))
    return;
  if (is_logged && !check_catalog_version(transaction)) return;
  // A commit takes its timestamp when it is proposed, so that it is above every closed timestamp
  // and every snapshot that has already read this site.
  transaction.timestamp = std::max<LogicalTime>(
      transaction.timestamp, is_logged ? context_.read_clock().get_value() : round.min_timestamp());
  if (is_logged || round.min_timestamp() != 0) {
    context_.clock.move_past(transaction.timestamp, context_.now);
  }
  if (!check_leases(transaction)) return;
  if (is_too_large)
    return abort_transaction(transaction, kv::encode_error(make_result_size_error()));
  if (is_logged && context_.log.needs_witness()) return log_final_intent(transaction);
  if (is_logged) return propose_commit(transaction);
  const SiteState* home = transaction.find_site(context_.site);
  if ((home == nullptr || home->part_index < 0) && !round.has_catalog_version())
    return send_result(transaction);
  transaction.phase = Phase::confirming;
  context_.log.confirm_leadership([this, id = transaction.id] {
    context_.log.run_when_final(home_participant_.get_required_index(id), [this, id] {
      Transaction* confirmed = find_transaction(id);
      if (confirmed != nullptr && !confirmed->has_outcome()) send_result(*confirmed);
    });
  });
}

// Returns true if the transaction's reads of the catalog hold at a timestamp that it takes now.
// Otherwise asks its gateway to validate them again, which leads back to try_finish_round().
bool Coordinator::check_catalog_version(const Transaction& transaction) {
  const proto::RoundRequest& round = transaction.request;
  if (!round.has_catalog_version() ||
      round.catalog_version() == context_.catalog.get_version_before(transaction.id))
    return true;
  proto::GatewayReply reply;
  reply.mutable_status()->set_transaction_id(to_integer(transaction.id));
  reply.mutable_status()->set_status(proto::TRANSACTION_PENDING);
  reply.mutable_status()->set_has_other_catalog(true);
  send_to_gateway_(transaction.gateway, std::move(reply));
  return false;
}

// Returns true if every site guarantees the transaction's locks at its timestamp. Otherwise asks
// for the renewals, each of which leads back to try_finish_round().
bool Coordinator::check_leases(Transaction& transaction) {
  bool is_within_leases = true;
  for (SiteState& site : transaction.sites) {
    if (site.site == context_.site || transaction.timestamp <= site.lease) continue;
    is_within_leases = false;
    send_lease_request(transaction, site);
  }
  // The home site's lease is its bound, even if the transaction has no locks here: a later leader
  // may report it as aborted, and the participants then release it at that leader's clock.
  if (transaction.timestamp <= context_.log.get_clock_bound()) return is_within_leases;
  transaction.awaits_clock_bound = true;
  context_.log.wait_for_witness([this, id = transaction.id] {
    if (Transaction* waiting = find_transaction(id)) try_finish_round(*waiting);
  });
  return false;
}

SiteMask Coordinator::get_prepared_sites(const Transaction& transaction) const {
  SiteMask prepared_sites = 0;
  for (const SiteState& site : transaction.sites) {
    if (site.has_writes && site.site != context_.site) prepared_sites |= get_site_bit(site.site);
  }
  return prepared_sites;
}

void Coordinator::propose_commit(Transaction& transaction) {
  transaction.phase = Phase::committing;
  proto::Record record;
  proto::CommitRecord& commit = *record.mutable_commit();
  const SiteMask prepared_sites = get_prepared_sites(transaction);
  const std::optional<Intent> intent = std::exchange(transaction.intent, std::nullopt);
  const LogIndex intent_index =
      intent && intent->index > context_.log.get_final_index() ? intent->index : LogIndex();
  if (const SiteState* home = transaction.find_site(context_.site); home && home->has_writes)
    commit.set_writes(
        home_participant_.begin_home_commit(transaction.id, transaction.timestamp, intent_index));
  commit.set_transaction_id(to_integer(transaction.id));
  commit.set_prepared_sites(prepared_sites);
  commit.set_timestamp(transaction.timestamp);
  commit.set_intent_index(intent_index);
  if (!transaction.is_batch) {
    *commit.mutable_gateway() = transaction.gateway;
    commit.set_round_number(transaction.request.round_number());
    commit.mutable_results()->Swap(&transaction.results);
  }
  context_.log.append_record(std::move(record), [this, &transaction, prepared_sites, intent_index] {
    for (const SiteState& site : transaction.sites) context_.record_vote(site.site, site.vote_time);
    delivery_.deliver_commit(transaction.id, prepared_sites, transaction.timestamp);
    release_sites(transaction, /*is_committed=*/true);
    transaction.phase = Phase::provisional;
    context_.log.run_when_final(intent_index, [this, &transaction] {
      if (transaction.is_batch) finish_batch(transaction, transaction.results[0]);
      end_transaction(transaction, AttemptOutcome::committed);
    });
  });
}

void Coordinator::describe_locks(Transaction& transaction, proto::RoundReply& reply) const {
  reply.set_timestamp(transaction.timestamp);
  for (SiteState& site : transaction.sites) {
    if (!std::exchange(site.is_lock_report_new, false)) continue;
    while (static_cast<SiteId>(reply.lock_reports_size()) <= site.site) reply.add_lock_reports();
    reply.set_lock_reports(static_cast<int>(site.site), site.lock_report);
  }
  reply.set_has_remote_writes(std::ranges::any_of(transaction.sites, [this](const SiteState& site) {
    return site.has_writes && site.site != context_.site;
  }));
}

// Answers a round that logs no commit record.
void Coordinator::send_result(Transaction& transaction) {
  if (transaction.is_batch) {
    finish_batch(transaction, transaction.results[0]);
    return end_transaction(transaction, transaction.has_failed ? AttemptOutcome::other_abort
                                                               : AttemptOutcome::committed);
  }
  proto::GatewayReply reply;
  reply.mutable_round()->set_transaction_id(to_integer(transaction.id));
  reply.mutable_round()->set_round_number(transaction.request.round_number());
  if (!transaction.request.commit()) describe_locks(transaction, *reply.mutable_round());
  reply.mutable_round()->mutable_results()->Swap(&transaction.results);
  transaction.waiting_results.release_bytes();
  if (transaction.request.has_catalog_version())
    reply.mutable_round()->set_catalog_version(context_.catalog.get_version());
  send_to_gateway_(transaction.gateway, std::move(reply));
  transaction.phase = Phase::idle;
  if (std::exchange(transaction.has_failed, false) && !transaction.request.has_savepoint()) {
    return end_transaction(transaction, AttemptOutcome::other_abort);
  }
  if (transaction.request.commit()) end_transaction(transaction, AttemptOutcome::committed);
}

void Coordinator::abort_transaction(Transaction& transaction, const proto::Error& error,
                                    AbortCause cause, const proto::RoundReply& details) {
  if (transaction.intent && try_withdraw_intent(transaction, [=, this, &transaction] {
        abort_transaction(transaction, error, cause, details);
      }))
    return;
  transaction.is_batch ? finish_batch(transaction, kv::decode_error(error))
                       : send_abort_reply(transaction.gateway, transaction.id, error, details);
  transaction.expects_retry =
      cause != AbortCause::rollback && kv::decode_error(error).is_retryable();
  if (transaction.expects_retry) expect_retry(transaction, cause);
  // No timeout can prevent a deadlock within a site, so the tuner must not try.
  end_transaction(transaction, cause == AbortCause::lock_timeout ? AttemptOutcome::lock_timeout
                                                                 : AttemptOutcome::other_abort);
}

Backoff Coordinator::draw_backoff(const Transaction& transaction, AbortCause cause) {
  const Duration mean = tuner_.get_retry_backoff();
  if (mean == 0us || cause == AbortCause::failed_validation ||
      (cause == AbortCause::lock_timeout && has_priority(transaction.rank)))
    return {};
  if (cause != AbortCause::local_deadlock) {
    return {from_milliseconds(context_.random.draw_uniform(0, 2 * to_milliseconds(mean)))};
  }
  // The first retry simply queues for the survivor's locks.
  if (transaction.attempt.retry_count == 0 || transaction.remote_round_count > 0) return {};
  return {max_serial_backoff, /*is_serial=*/true};
}

void Coordinator::expect_retry(const Transaction& transaction, AbortCause cause) {
  if (context_.now + deadline_margin >= transaction.deadline) {
    retries_.record_missed_deadline(transaction.attempt, context_.now);
  } else if (cause == AbortCause::failure && context_.has_site(SiteHealth::unreachable)) {
    retries_.forget_missed_deadlines(transaction.attempt, context_.now);
  }
  const Backoff backoff = draw_backoff(transaction, cause);
  RememberedLocks* locks = retries_.record_abort(transaction.attempt, context_.now, backoff);
  if (locks == nullptr) return;
  // After a futile wait for a predicted lock, the next attempt shows whether it is still needed.
  // A schema change must request no lock on the catalog before it has the schema lock.
  if (cause == AbortCause::failure || transaction.is_preliminary_round ||
      get_rank_class(transaction.rank) == RankClass::schema_change ||
      !context_.contention.remembers_locks) {
    *locks = {};
    return;
  }
  for (const SiteState& site : transaction.sites) {
    locks->record_report(site.site, site.lock_report);
  }
}

void Coordinator::send_abort_reply(const proto::GatewayAddress& gateway, TransactionId id,
                                   const proto::Error& error, const proto::RoundReply& details) {
  proto::GatewayReply reply;
  *reply.mutable_round() = details;
  reply.mutable_round()->set_transaction_id(to_integer(id));
  *reply.mutable_round()->mutable_error() = error;
  send_to_gateway_(gateway, std::move(reply));
}

// Releases every participant that CommitDelivery does not. The message carries this site's clock,
// which is past the transaction's timestamp.
void Coordinator::release_sites(const Transaction& transaction, bool is_committed) {
  for (const SiteState& site : transaction.sites) {
    if (site.round_number == 0) continue;
    const bool is_prepared = site.site != context_.site || context_.log.needs_witness();
    if (is_committed && site.has_writes && is_prepared) continue;
    proto::Decision& decision = *context_.outbox.get_message(site.site).add_decisions();
    decision.set_transaction_id(to_integer(transaction.id));
    decision.set_serial(transaction.serial);
    if (!is_committed) {
      decision.set_outcome(proto::OUTCOME_ABORT);
    } else if (site.has_writes) {
      decision.set_outcome(proto::OUTCOME_COMMIT);
    } else {
      decision.set_outcome(proto::OUTCOME_RELEASE);
    }
  }
}

void Coordinator::end_transaction(Transaction& transaction, AttemptOutcome outcome) {
  const bool is_committed = outcome == AttemptOutcome::committed;
  if (transaction.intent) {
    CHECK(transaction.lacks_vote);
    context_.log.append_record(make_intent_withdrawal(transaction.id), nullptr);
  }
  if (transaction.phase != Phase::provisional) release_sites(transaction, is_committed);
  if (!transaction.attempt.has_client) {
    // The statistics omit logins, catalog loads and the other transactions of the nodes themselves.
  } else if (is_committed) {
    ++statistics_.commit_count;
    const bool has_writes = std::ranges::any_of(transaction.sites, &SiteState::has_writes);
    if (!has_writes) ++statistics_.read_only_commit_count;
    (has_writes ? statistics_.write_latencies : statistics_.read_latencies)
        .add_sample(context_.now, context_.now - transaction.attempt.get_reported_start_time());
  } else if (outcome == AttemptOutcome::lock_timeout) {
    ++statistics_.lock_timeout_count;
  } else {
    ++statistics_.other_abort_count;
  }
  tuner_.record_attempt_end(context_.now, outcome, transaction.remote_round_count,
                            transaction.lock_count);
  if (!transaction.expects_retry) retries_.record_completion(transaction.attempt, context_.now);
  if (transaction.attempt.has_client &&
      get_rank_class(transaction.rank) == RankClass::schema_change) {
    const std::uint64_t session_hash = transaction.attempt.signature.session_hash;
    aborted_changes_.erase(session_hash);
    if (transaction.expects_retry)
      aborted_changes_[session_hash] = {transaction.rank, context_.now};
  }
  backoff_queue_.record_end(transaction.id);
  running_serials_.erase(transaction.serial);
  remote_admission_.record_end(transaction.admitted_sites);
  if (transaction.serial == 0) remote_admission_.remove_waiter(transaction.id);
  transactions_.erase(TransactionId{transaction.id});
}

std::optional<Error> Coordinator::find_abort_cause(const Transaction& transaction) const {
  if (context_.now >= transaction.deadline) return make_deadline_error();
  if (stop_deadline_ && context_.now >= *stop_deadline_) {
    return make_leader_change_error(context_.site);
  }
  if (!transaction.is_batch && !gateways_.contains(get_gateway_key(transaction.gateway))) {
    return make_site_error(context_.site, "lost contact with the transaction's node");
  }
  for (const SiteState& site : transaction.sites) {
    if (site.site == context_.site) continue;
    if (!context_.is_reachable(site.site)) return make_unreachable_error(site.site);
    if (context_.failure_detector.get_term(site.site) != site.term) {
      return make_leader_change_error(site.site);
    }
    if (site.is_reply_pending && context_.now >= site.progress_deadline) {
      return make_site_error(site.site, "did not answer a request");
    }
  }
  return std::nullopt;
}

void Coordinator::sweep_timeouts() {
  admission_queue_.insert(admission_queue_.begin(), postponed_ids_.begin(), postponed_ids_.end());
  postponed_ids_.clear();
  for (const auto& [id, site] : remote_admission_.take_refusals(context_.now)) {
    ++statistics_.refusal_count;
    abort_transaction(*find_transaction(id), kv::encode_error(make_overload_error(site)));
  }
  retries_.remove_expired_transactions(context_.now);
  absl::erase_if(aborted_changes_, [&](const auto& entry) {
    return context_.now >= entry.second.abort_time + retry_timeout;
  });
  try_finish_rounds(assigner_clocks_.sweep_timeouts());
  absl::erase_if(gateways_, [&](const auto& entry) {
    return context_.now - entry.second.heard_time >= progress_timeout;
  });
  const LogicalTime renewal_time = context_.read_clock() + lease_renewal_margin.count();
  std::vector<std::pair<Transaction*, Error>> aborts;
  std::vector<TransactionId> covered_ids;
  // Those that wait in remote_admission_ have started, as far as the tuner is concerned.
  tuner::WaitingCounts waiting_counts{.queued_count = count_admission_waiters() -
                                                      remote_admission_.get_waiting_count()};
  for (const auto& [id, transaction] : transactions_) {
    const Attempt& attempt = transaction->attempt;
    if (attempt.has_client)
      waiting_counts.add_attempt(context_.now - attempt.get_reported_start_time(),
                                 attempt.is_retry());
    if (transaction->has_outcome()) continue;
    if (std::optional<Error> error = find_abort_cause(*transaction)) {
      aborts.emplace_back(transaction.get(), std::move(*error));
      continue;
    }
    // On a slow log, a sufficient bound is applied a whole write before check_leases()'s barrier.
    if (transaction->timestamp <= context_.log.get_clock_bound() &&
        std::exchange(transaction->awaits_clock_bound, false)) {
      covered_ids.push_back(id);
    }
    for (SiteState& site : transaction->sites) {
      if (site.site != context_.site && (site.is_reply_pending || site.lease < renewal_time)) {
        send_lease_request(*transaction, site);
      }
    }
  }
  tuner_.set_waiting_counts(context_.now, waiting_counts);
  for (const auto& [transaction, error] : aborts) {
    abort_transaction(*transaction, kv::encode_error(error));
  }
  try_finish_rounds(covered_ids);
}

}  // namespace interlock::txn
