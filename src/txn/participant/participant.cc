#include "txn/participant/participant.h"

#include <algorithm>
#include <memory>

#include "base/check.h"
#include "base/prefetch.h"
#include "base/serialization.h"
#include "kv/error_conversion.h"
#include "kv/text_table.h"
#include "kv/wire_format.h"
#include "kv/write_batch.h"
#include "txn/errors.h"
#include "txn/participant/lock_report.h"

namespace interlock::txn {
namespace {

using State = Branch::State;

constexpr std::size_t recent_decision_count = 4096;
constexpr std::size_t max_listed_row_count = 10;
constexpr std::size_t max_cheap_row_bytes = std::size_t{256} << 10;
// A new leader restores locks before it serves, at about a microsecond each. Transactions with more
// rows than their share of this count get range locks.
constexpr std::size_t max_restored_lock_count = 100'000;
constexpr std::size_t min_restored_lock_share = 256;
// The locks of a larger commit are released when it is applied, which saves copying its rows.
constexpr std::size_t max_early_release_bytes = std::size_t{64} << 10;

bool allows_early_release(std::string_view writes) {
  if (writes.size() > max_early_release_bytes) return false;
  bool erases_range = false;
  kv::visit_writes(writes, [&](const kv::Write& write) {
    erases_range = erases_range || write.kind == kv::WriteKind::erase_range;
  });
  return !erases_range;
}

bool is_admitted(const proto::Execute& request, kv::RecoveryState state, SiteId site) {
  if (state == kv::RecoveryState::complete) return true;
  return request.is_maintenance() &&
         (state == kv::RecoveryState::recorded ||
          get_home_site(TransactionId{request.transaction_id()}) == site);
}

}  // namespace

Participant::Participant(LeaderContext& context, const kv::RowReader& store,
                         kv::OperationExecutor& executor)
    : context_(context),
      executor_(executor),
      rows_(store),
      lock_table_(std::bind_front(&Participant::read_counter, this)),
      rounds_(context, branches_, lock_table_, rows_, provisional_writes_, executor, *this),
      assigners_(context),
      duplicate_filters_(max_site_count + 1),
      recovery_terms_(max_site_count + 1),
      recent_decisions_(max_site_count + 1) {
  context_.catalog.record_commit(executor_.read_catalog_version(store));
}

// Reading a large row takes milliseconds. So a turn reads one, and its waiters share that read.
std::optional<std::int64_t> Participant::read_counter(std::string_view key, std::uint32_t column) {
  if (key == oversized_row_key_ || !rows_.read_row(key, scratch_row_)) return std::nullopt;
  if (scratch_row_.size() <= max_updated_row_bytes)
    return executor_.get_counter(scratch_row_, column);
  if (scratch_row_.size() > max_cheap_row_bytes) {
    oversized_row_key_ = key;
    std::string().swap(scratch_row_);
    rounds_.end_lock_turn();
  }
  return std::nullopt;
}

void Participant::restore_prepared(const std::vector<TransactionId>& ids) {
  for (const TransactionId id : ids) {
    restore_branch(id, std::clamp(max_restored_lock_count / ids.size(), min_restored_lock_share,
                                  max_row_lock_count));
  }
}

void Participant::restore_branch(TransactionId id, std::size_t max_lock_count) {
  const kv::SealedWrites& sealed = *context_.log.find_prepared_writes(id);
  proto::LoggedLocks locks;
  CHECK(parse_message(sealed.locks, locks));
  Branch& branch = *(branches_[id] = std::make_unique<Branch>());
  branch.id = id;
  branch.state = State::prepared;
  branch.has_lost_locks = true;
  branch.prepare_time = context_.now;
  rounds_.restore_sealed_bytes(branch, sealed.writes.size() + sealed.locks.size());
  if (const auto version = executor_.find_catalog_version(sealed.writes))
    context_.catalog.record_prepare(id, *version);
  for (const std::string& key : locks.version_keys()) {
    lock_table_.restore_lock(id, {key, {}, lock::LockMode::shared, true});
    branch.version_keys.emplace_back(key);
  }
  visit_write_locks(sealed.writes, max_lock_count,
                    [&](std::string_view key, std::string_view end_key) {
                      lock_table_.restore_lock(id, {key, end_key, lock::LockMode::exclusive});
                    });
  const auto restore_update = [&](const kv::Write& update) {
    const kv::ColumnMask assigned = kv::get_changed_columns(update.value).assigned;
    lock_table_.restore_lock(id, {update.key, {}, {kv::ColumnMask::existence, assigned}});
    lock_table_.restore_deltas(id, update.key, kv::list_deltas(update.value));
  };
  kv::visit_writes(kv::convert_reservations(sealed.locks), restore_update);
  kv::visit_writes(kv::get_leading_updates(sealed.writes), restore_update);
}

void Participant::prefetch_decisions(const proto::SiteMessage& message) const {
  absl::InlinedVector<TransactionId, 32> ids;
  for (const proto::Decision& decision : message.decisions())
    ids.push_back(TransactionId{decision.transaction_id()});
  prefetch_commits(ids);
}

void Participant::prefetch_commits(std::span<const TransactionId> ids) const {
  constexpr std::size_t max_key_count = 64;
  absl::InlinedVector<std::string_view, max_key_count> keys;
  prefetch_by_depth(ids, 4, [&](TransactionId id, int depth) {
    lock_table_.prefetch_locks(id, depth);
    if (depth == 0) return branches_.prefetch_slot(id);
    const Branch* branch = find_branch(branches_, id);
    if (branch == nullptr) return;
    if (depth == 1) prefetch_object(*branch);
    const kv::SealedWrites* sealed = get_home_site(id) == context_.site
                                         ? &branch->home_writes
                                         : context_.log.find_prepared_writes(id);
    if (sealed == nullptr) return;
    if (depth == 1) prefetch_object(*sealed);
    if (depth == 2) prefetch_bytes(sealed->writes);
    if (depth < 3 || sealed->writes.size() > max_early_release_bytes) return;
    kv::visit_writes(sealed->writes, [&](const kv::Write& write) {
      if (write.kind == kv::WriteKind::update && keys.size() < max_key_count)
        keys.push_back(write.key);
    });
  });
  if (!keys.empty()) rows_.get_store().prefetch_rows(keys, {});
}

void Participant::receive_watermark(SiteId source, Term term, std::uint64_t watermark) {
  duplicate_filters_[source].advance_watermark(term, watermark);
}

void Participant::receive_execute(proto::Execute request) {
  const TransactionId id{request.transaction_id()};
  const std::uint32_t round_number = request.round_number();
  if (request.participant_term() != context_.term) {
    send_abort_reply(id, round_number, make_leader_change_error(context_.site));
    return;
  }
  Branch* branch = find_branch(branches_, id);
  if (branch == nullptr) {
    if (round_number != 1) {
      send_abort_reply(id, round_number, make_lost_locks_error(context_.site));
      return;
    }
    // Another participant's abort may have overtaken the request. That site's reply has the cause,
    // which a reply from here could replace.
    if (duplicate_filters_[get_home_site(id)].has_ended(id, request.serial())) return;
    if (const kv::RecoveryStatus recovery = context_.get_recovery_status();
        !is_admitted(request, recovery.state, context_.site)) {
      send_abort_reply(id, round_number, make_recovering_site_error(context_.site, recovery));
      return;
    }
    branch = (branches_[id] = std::make_unique_for_overwrite<Branch>()).get();
    branch->id = id;
    branch->serial = request.serial();
    branch->workspace = std::make_shared_for_overwrite<Workspace>();
    branch->workspace->arrival_time = context_.get_leader_time();
  } else if (branch->state != State::idle || round_number != branch->round_number + 1) {
    return;  // A duplicate.
  }
  branch->state = State::executing;
  branch->round_number = round_number;
  branch->next_inquiry_time = context_.now + probe_delay;
  rounds_.start_round(*branch, std::move(request));
}

void Participant::on_round_finished(Branch& branch) {
  const RoundProgress& round = *branch.round;
  const bool has_final_writes =
      round.request.prepare() && !round.result.has_error() && !branch.workspace->writes.empty();
  if (get_home_site(branch.id) == context_.site) {
    // The detail of an error shows columns that are not locked.
    if (round.result.has_error() || branch.workspace->has_unlocked_reads.exchange(false))
      branch.required_index = provisional_writes_.get_max_index();
    if (has_final_writes && context_.log.needs_witness()) return prepare_branch(branch);
    if (has_final_writes) branch.home_writes = seal_writes(branch);
    // The coordinator confirms this leadership itself, or logs a commit, which implies it.
    return send_round_reply(branch.id);
  }
  if (has_final_writes) return prepare_branch(branch);
  context_.log.confirm_leadership([this, id = branch.id] { send_round_reply(id); });
}

void Participant::on_round_aborted(Branch& branch, const Error& error) {
  proto::ExecuteReply& reply = send_abort_reply(branch.id, branch.round_number, error);
  if (branch.round && branch.round->differing_result_number != 0) {
    reply.set_differing_result_number(branch.round->differing_result_number);
    send_abort_to_participants(branch);
  } else if (error.code == error_code::deadlock_detected) {
    reply.set_lock_report(report_needed_locks(branch, lock_table_));
    reply.set_is_deadlock_victim(branch.round->is_deadlock_victim);
    send_abort_to_participants(branch);
  }
  end_branch(branch);
}

// The transaction cannot commit without the reply to this round, so its abort is certain. Telling
// the other participants directly frees their locks half a round trip before the coordinator would.
void Participant::send_abort_to_participants(const Branch& branch) {
  const SiteId home_site = get_home_site(branch.id);
  if (home_site == context_.site) return;
  const SiteMask sites = branch.round->request.participant_sites() &
                         ~(get_site_bit(home_site) | get_site_bit(context_.site));
  for (const SiteId site : context_.get_sites()) {
    if ((sites & get_site_bit(site)) == 0) continue;
    proto::Decision& decision = *context_.outbox.get_message(site).add_decisions();
    decision.set_transaction_id(to_integer(branch.id));
    decision.set_serial(branch.serial);
    decision.set_outcome(proto::OUTCOME_ABORT);
  }
}

kv::SealedWrites Participant::seal_writes(Branch& branch) {
  const std::shared_ptr<Workspace> workspace = std::move(branch.workspace);
  kv::SealedWrites sealed{workspace->writes.take_write_batch()};
  constexpr std::size_t typical_version_key_bytes = 20;
  sealed.locks.reserve(typical_version_key_bytes * branch.version_keys.size());
  for (const std::string_view key : branch.version_keys)
    kv::append_bytes_field(sealed.locks, proto::LoggedLocks::kVersionKeysFieldNumber, key);
  if (branch.round->logged_lease != 0) {
    kv::append_varint_field(sealed.locks, proto::LoggedLocks::kLeaseFieldNumber,
                            branch.round->logged_lease);
    kv::append_varint_field(sealed.locks, proto::LoggedLocks::kVoteTimeFieldNumber,
                            branch.round->vote_time);
  }
  return sealed;
}

void Participant::prepare_branch(Branch& branch) {
  branch.state = State::prepared;
  branch.prepare_time = context_.now;
  RoundProgress& round = *branch.round;
  round.vote_time = context_.read_clock();
  // A concurrent assigner makes the timestamp depend on a clock that no log has.
  if (round.request.logs_lease()) {
    proto::ExecuteReply vote;
    vote.set_clock(round.vote_time);
    const LogicalTime lease = extend_lease(branch);
    assigners_.describe_vote(branch, lock_table_, vote);
    if (vote.concurrent_assigners().empty()) round.logged_lease = lease;
  }
  kv::SealedWrites sealed = seal_writes(branch);
  if (const SiteId home_site = get_home_site(branch.id);
      home_site != context_.site && sealed.writes.size() > max_control_bytes) {
    proto::LeaseReply& notice = *context_.outbox.get_message(home_site).add_lease_replies();
    notice.set_transaction_id(to_integer(branch.id));
    notice.set_round_number(branch.round_number);
    notice.set_lease(extend_lease(branch));
    notice.set_is_executing(true);
    notice.set_prepare_bytes(sealed.writes.size() + sealed.locks.size());
  }
  const std::optional<std::uint64_t> catalog_version =
      executor_.find_catalog_version(sealed.writes);
  proto::Record record;
  record.mutable_prepare()->set_transaction_id(to_integer(branch.id));
  record.mutable_prepare()->set_vote_time(round.vote_time);
  // The coordinator's records follow a home prepare in this log, so it need not wait for it. But
  // the catalog's version changes only with the applied record, which must precede the timestamp.
  const bool votes_at_once = get_home_site(branch.id) == context_.site && !catalog_version;
  record.mutable_prepare()->set_blocks_reads(votes_at_once || round.logged_lease != 0);
  record.mutable_prepare()->set_writes(std::move(sealed.writes));
  record.mutable_prepare()->set_locks(std::move(sealed.locks));
  const auto send_vote = [this, id = branch.id] { send_round_reply(id); };
  if (votes_at_once) {
    context_.log.append_record(std::move(record), nullptr);
    return send_vote();
  }
  if (!catalog_version) return context_.log.append_record(std::move(record), send_vote);
  context_.on_catalog_prepare();
  context_.catalog.record_proposed_prepare(branch.id);
  context_.log.append_record(std::move(record),
                             [this, send_vote, id = branch.id, version = *catalog_version] {
                               context_.catalog.record_applied_prepare(id);
                               // After an early abort, a later change may already have its commit
                               // record.
                               if (find_branch(branches_, id)->state == State::prepared)
                                 context_.catalog.record_prepare(id, version);
                               send_vote();
                             });
}

void Participant::send_round_reply(TransactionId id) {
  Branch* branch = find_branch(branches_, id);
  if (branch == nullptr || branch->state == State::decided) return;
  if (branch->has_lost_locks) {
    branch->round.reset();
    send_abort_reply(id, branch->round_number, make_lost_locks_error(context_.site));
    return;
  }
  const std::size_t byte_count = branch->round->encoded_result.size();
  proto::ExecuteReply& reply =
      *context_.outbox.get_message(get_home_site(id), byte_count).add_execute_replies();
  reply.set_transaction_id(to_integer(id));
  reply.set_round_number(branch->round_number);
  reply.set_result(std::move(branch->round->encoded_result));
  reply.set_has_failed(branch->round->result.has_error());
  reply.set_clock(context_.read_clock());
  reply.set_lease(extend_lease(*branch));
  reply.set_vote_time(branch->round->vote_time);
  reply.set_logged_lease(branch->round->logged_lease);
  context_.record_vote(context_.site, branch->round->vote_time);
  if (!branch->workspace) assigners_.describe_vote(*branch, lock_table_, reply);
  if (!branch->round->request.prepare()) {
    const bool has_rows = get_home_site(id) != context_.site && context_.contention.caches_rows;
    reply.set_lock_report(
        report_held_locks(*branch, lock_table_, has_rows ? &rows_ : nullptr, executor_));
  }
  reply.set_lock_count(rounds_.get_row_lock_count(*branch));
  reply.set_has_writes(!branch->workspace || !branch->workspace->writes.empty());
  branch->round.reset();
  branch->reply_arrival_time = context_.now + get_transfer_allowance(byte_count);
  if (branch->state == State::executing) branch->state = State::idle;
}

proto::ExecuteReply& Participant::send_abort_reply(TransactionId id, std::uint32_t round_number,
                                                   const Error& error) {
  proto::ExecuteReply& reply =
      *context_.outbox.get_message(get_home_site(id)).add_execute_replies();
  reply.set_transaction_id(to_integer(id));
  reply.set_round_number(round_number);
  *reply.mutable_abort() = kv::encode_error(error);
  return reply;
}

// The next leader's clock starts above the bound, so the lease outlives a failover.
LogicalTime Participant::extend_lease(Branch& branch) {
  branch.lease = context_.log.get_clock_bound();
  assigners_.record_lease(branch);
  return branch.lease;
}

void Participant::receive_lease_request(const proto::LeaseRequest& request) {
  if (request.interrupt()) {
    Branch* branch = find_branch(branches_, TransactionId{request.transaction_id()});
    if (branch == nullptr || branch->round_number != request.round_number()) return;
    // Deferred operations belong to statements that have already succeeded, so interrupting them
    // would abort the transaction. The gateway repeats its request for the operations that follow.
    if (branch->round && !branch->round->parts.has_expected_results()) {
      rounds_.interrupt_round(*branch);
    }
    return;
  }
  if (context_.read_clock() <= context_.log.get_clock_bound()) return send_lease_reply(request);
  context_.log.wait_for_witness([this, request] { send_lease_reply(request); });
}

void Participant::send_lease_reply(const proto::LeaseRequest& request) {
  const TransactionId id{request.transaction_id()};
  proto::LeaseReply& reply = *context_.outbox.get_message(get_home_site(id)).add_lease_replies();
  reply.set_transaction_id(request.transaction_id());
  reply.set_round_number(request.round_number());
  Branch* branch = find_branch(branches_, id);
  if (branch == nullptr || branch->has_lost_locks || request.participant_term() != context_.term) {
    return;
  }
  reply.set_lease(extend_lease(*branch));
  reply.set_is_executing(branch->round_number == request.round_number() &&
                         (branch->round || context_.now < branch->reply_arrival_time));
}

void Participant::receive_decision(const proto::Decision& decision) {
  const TransactionId id{decision.transaction_id()};
  const bool is_commit = decision.outcome() == proto::OUTCOME_COMMIT;
  Branch* branch = find_branch(branches_, id);
  if (branch != nullptr) branch->has_committed = decision.outcome() != proto::OUTCOME_ABORT;
  if (branch == nullptr) {
    duplicate_filters_[get_home_site(id)].record_end(id, decision.serial());
    // A deposed leader may never have seen the prepare.
    if (is_commit) {
      context_.log.confirm_leadership([this, id] { acknowledge_commit(id); });
    }
  } else if (branch->state == State::prepared) {
    CHECK(decision.outcome() != proto::OUTCOME_RELEASE);
    decide_prepared(*branch, is_commit, decision.timestamp());
  } else if (branch->state == State::committing) {
    CHECK(is_commit);
    end_branch(*branch);
  } else if (branch->state != State::decided) {
    // It has not voted, so it has no writes in any commit.
    end_branch(*branch);
  }
}

// A commit that the message omits was acknowledged, so this term has applied its decision, or has
// been deposed and can log nothing. After a forced recovery a restored branch may have lost its
// decision, so those still inquire.
void Participant::abort_earlier_terms(SiteId home_site, Term term) {
  std::vector<proto::Decision> aborts;
  for (const auto& [id, branch] : branches_) {
    if (get_home_site(id) != home_site || get_home_term(id) >= term || branch->serial == 0 ||
        branch->state == State::decided)
      continue;
    aborts.emplace_back().set_transaction_id(to_integer(id));
  }
  for (const proto::Decision& abort : aborts) receive_decision(abort);
}

bool Participant::set_recovery_term(SiteId home_site, Term term) {
  if (term <= recovery_terms_[home_site]) return false;
  recovery_terms_[home_site] = term;
  return true;
}

void Participant::decide_prepared(Branch& branch, bool is_committed, LogicalTime timestamp,
                                  LogIndex intent_index) {
  const TransactionId id = branch.id;
  branch.state = State::decided;
  auto& decisions = recent_decisions_[get_home_site(id)];
  if (decisions.size() == recent_decision_count) decisions.pop_front();
  decisions.push_back({id, is_committed, timestamp});

  proto::Record record;
  record.mutable_decision()->set_transaction_id(to_integer(id));
  record.mutable_decision()->set_is_committed(is_committed);
  record.mutable_decision()->set_timestamp(timestamp);
  record.mutable_decision()->set_intent_index(intent_index);
  bool releases_early = true;
  if (is_committed) {
    const kv::SealedWrites* sealed = context_.log.find_prepared_writes(id);
    CHECK(sealed != nullptr);
    record.mutable_decision()->set_counter_writes(commit_updates(branch, *sealed, timestamp));
    // A later leader would not learn a decision of this site again, if it lost the record.
    releases_early = get_home_site(id) != context_.site && allows_early_release(sealed->writes);
    if (get_home_site(id) == context_.site && !record.decision().counter_writes().empty())
      lock_table_.begin_commit(id);
    if (releases_early) rows_.add_writes(sealed->writes, context_.log.get_next_record_number());
  }
  branch.has_lost_locks = true;
  context_.log.append_record(std::move(record), [this, id, is_committed, intent_index] {
    context_.catalog.record_decision(id, is_committed);
    if (intent_index > context_.log.get_final_index())
      return release_provisionally(*find_branch(branches_, id), intent_index);
    end_branch(*find_branch(branches_, id));
    if (is_committed && get_home_site(id) != context_.site) acknowledge_commit(id);
  });
  // If this record is lost, the next leader restores the locks and learns the same decision, and
  // every record that depends on this one is lost with it.
  if (releases_early) rounds_.add_wakeups(lock_table_.release_locks(id));
}

// The next writers follow the commit in the log, so they are lost with it. Its reservations stay,
// so that every other one holds with and without its deltas.
void Participant::release_provisionally(Branch& branch, LogIndex intent_index) {
  for (const lock::LockRequest& lock : lock_table_.get_held_locks(branch.id)) {
    if (!lock.mode.assigns.empty()) provisional_writes_.add_lock(lock, intent_index);
  }
  rounds_.add_wakeups(lock_table_.restrict_locks(branch.id, {}));
  context_.log.run_when_final(intent_index, [this, &branch] { end_branch(branch); });
}

bool Participant::allows_provisional_commit(TransactionId id) const {
  const kv::SealedWrites* sealed = context_.log.find_prepared_writes(id);
  return sealed == nullptr ||
         (allows_early_release(sealed->writes) &&
          std::ranges::all_of(lock_table_.get_held_locks(id), [](const lock::LockRequest& lock) {
            return lock.end_key.empty() || lock.mode.assigns.empty();
          }));
}

LogIndex Participant::get_required_index(TransactionId id) const {
  const Branch* branch = find_branch(branches_, id);
  return branch == nullptr ? LogIndex() : branch->required_index;
}

void Participant::acknowledge_commit(TransactionId id) {
  // It waits for the next message or heartbeat.
  context_.outbox.get_message(get_home_site(id), 0, TimePoint::max())
      .add_acknowledged_ids(to_integer(id));
}

// Applies the updates of `sealed` to the leader's rows, and returns the results as a write batch
// for the next record. Only the leader decides which assignment wins: other replicas store its
// rows.
const std::string& Participant::commit_updates(const Branch& branch, const kv::SealedWrites& sealed,
                                               LogicalTime timestamp) {
  // Otherwise it has always excluded the other assigners of its columns.
  const bool may_share_columns = branch.has_blind_assignments || branch.has_lost_locks;
  const std::string converted = kv::convert_reservations(sealed.locks);
  std::string& batch = scratch_batch_;
  batch.clear();
  std::string& row = scratch_updated_row_;
  const auto commit_update = [&](const kv::Write& update) {
    const kv::ChangedColumns changed = kv::get_changed_columns(update.value);
    // A transaction that has yet to take its lock gets a higher timestamp than every commit so far.
    // So a column needs its stamp only while another holder may assign it.
    const kv::ColumnMask stamped_columns =
        may_share_columns && !changed.assigned.empty()
            ? lock_table_.get_columns_assigned_by_others(branch.id, update.key)
            : kv::ColumnMask::all - (changed.assigned & kv::ColumnMask::unshared_columns);
    CHECK(rows_.read_row(update.key, scratch_row_));
    row = scratch_row_;
    executor_.apply_update(row, update.value, {timestamp, branch.id}, stamped_columns);
    rows_.add_row(update.key, row, changed.get_all(), context_.log.get_next_record_number());
    if (converted.empty()) return kv::append_updated_row(batch, update.key, scratch_row_, row);
    kv::append_write(batch, {kv::WriteKind::put, update.key, row});
  };
  kv::visit_writes(converted.empty() ? kv::get_leading_updates(sealed.writes) : converted,
                   commit_update);
  return batch;
}

std::string Participant::begin_home_commit(TransactionId id, LogicalTime timestamp,
                                           LogIndex intent_index) {
  prefetch_commits({&id, 1});
  Branch* branch = find_branch(branches_, id);
  if (branch != nullptr && branch->state == State::prepared) {
    branch->has_committed = true;
    decide_prepared(*branch, true, timestamp, intent_index);
    return {};
  }
  CHECK(branch != nullptr && branch->state == State::idle && !branch->workspace);
  branch->state = State::committing;
  kv::SealedWrites sealed = std::move(branch->home_writes);
  if (const auto version = executor_.find_catalog_version(sealed.writes))
    context_.catalog.record_commit(*version);
  if (const std::string& rows = commit_updates(*branch, sealed, timestamp); !rows.empty()) {
    sealed.writes.insert(kv::get_leading_updates(sealed.writes).size(), rows);
    lock_table_.begin_commit(id);
  }
  return std::move(sealed.writes);
}

void Participant::end_branch(Branch& branch) {
  const TransactionId id = branch.id;
  rounds_.release_branch(branch);
  rounds_.add_wakeups(lock_table_.release_locks(id));
  duplicate_filters_[get_home_site(id)].record_end(id, branch.serial);
  branches_.erase(id);
}

void Participant::cancel_operations() {
  for (const auto& [id, branch] : branches_) rounds_.release_branch(*branch);
}

std::optional<proto::Decision> Participant::find_decision(TransactionId id) const {
  const auto& decisions = recent_decisions_[get_home_site(id)];
  const auto found = std::ranges::find(decisions, id, &RecentDecision::id);
  if (found == decisions.end()) return std::nullopt;
  proto::Decision decision;
  decision.set_outcome(found->is_committed ? proto::OUTCOME_COMMIT : proto::OUTCOME_ABORT);
  decision.set_timestamp(found->timestamp);
  return decision;
}

void Participant::sweep_timeouts() {
  oversized_row_key_.reset();
  provisional_writes_.remove_final_keys(context_.log.get_final_index());
  std::vector<Branch*> expired_branches;
  for (const auto& [id, branch] : branches_) {
    const SiteId home_site = get_home_site(id);
    if (home_site == context_.site || branch->state == State::decided) continue;
    if (context_.failure_detector.get_health(home_site) != SiteHealth::healthy) {
      downgrade_additive_locks(*branch);
    }
    if (!branch->has_lost_locks && context_.read_clock() > branch->lease &&
        (context_.failure_detector.is_silent(home_site, context_.now) || precedes_recovery(id))) {
      expired_branches.push_back(branch.get());
    } else if (context_.now >= branch->next_inquiry_time) {
      send_inquiry(*branch);
    }
  }
  for (Branch* branch : expired_branches) expire_lease(*branch);
  rounds_.get_waits().sweep_timeouts();
}

void Participant::schedule_inquiries(SiteId home_site) {
  for (const auto& [id, branch] : branches_) {
    if (get_home_site(id) == home_site) branch->next_inquiry_time = context_.now;
  }
}

// Lets statements use the old version of a table whose additive change is in doubt. Each operation
// checks the version after it has its locks, so none sees a row of the new version. The shared lock
// that remains excludes other changes.
void Participant::downgrade_additive_locks(Branch& branch) {
  if (branch.state != State::prepared || branch.has_downgraded_locks) return;
  const kv::SealedWrites* sealed = context_.log.find_prepared_writes(branch.id);
  if (sealed == nullptr) return;  // Its prepare record is not applied yet.
  branch.has_downgraded_locks = true;
  for (const std::string& key : executor_.list_additive_keys(sealed->writes, rows_.get_store())) {
    rounds_.add_wakeups(lock_table_.downgrade_lock(branch.id, key));
  }
}

void Participant::expire_lease(Branch& branch) {
  if (branch.state != State::prepared) {
    return on_round_aborted(branch, make_lost_locks_error(context_.site));
  }
  branch.has_lost_locks = true;
  rounds_.add_wakeups(lock_table_.release_unlogged_locks(branch.id));
  // A scan locks every row that it might write. As after a failover, only the written ones matter.
  const kv::SealedWrites* sealed = context_.log.find_prepared_writes(branch.id);
  if (sealed == nullptr) return;  // Its prepare record is not applied yet.
  std::vector<std::string_view> written_keys;
  kv::visit_writes(sealed->writes, [&](const kv::Write& write) {
    if (written_keys.size() <= max_row_lock_count) written_keys.push_back(write.key);
  });
  if (written_keys.size() > max_row_lock_count) return;
  std::ranges::sort(written_keys);
  rounds_.add_wakeups(lock_table_.restrict_locks(branch.id, written_keys));
}

// Asks the home site for the decision or, if it is unreachable, every site that is reachable.
void Participant::send_inquiry(Branch& branch) {
  branch.next_inquiry_time = context_.now + probe_interval;
  const SiteId home_site = get_home_site(branch.id);
  const bool is_direct = context_.is_reachable(home_site);
  for (const SiteId site : context_.get_sites()) {
    if (is_direct ? site != home_site : site == context_.site || !context_.is_reachable(site)) {
      continue;
    }
    proto::Inquiry& inquiry = *context_.outbox.get_message(site).add_inquiries();
    inquiry.set_transaction_id(to_integer(branch.id));
    inquiry.set_origin_site(context_.site);
  }
}

std::vector<TransactionId> Participant::get_transaction_ids() const {
  std::vector<TransactionId> ids;
  for (const auto& [id, branch] : branches_) ids.push_back(id);
  std::ranges::sort(ids);
  return ids;
}

std::size_t Participant::get_prepared_count() const {
  return std::count_if(branches_.begin(), branches_.end(),
                       [](const auto& entry) { return entry.value->state == State::prepared; });
}

proto::TextTable Participant::get_in_doubt_rows() const {
  proto::TextTable table;
  for (const TransactionId id : get_transaction_ids()) {
    const Branch* branch = find_branch(branches_, id);
    const kv::SealedWrites* sealed = context_.log.find_prepared_writes(id);
    const Duration age = context_.now - branch->prepare_time;
    if (branch->state != State::prepared || sealed == nullptr || age < probe_delay) continue;
    std::size_t row_count = 0;
    std::string rows;
    const auto add_row = [&](std::string_view key) {
      if (++row_count > max_listed_row_count) return;
      const kv::KeyDescription description = rounds_.describe_key(key);
      rows += (rows.empty() ? "" : ", ") + description.table_name + description.key_text;
    };
    kv::visit_writes(sealed->writes, [&](const kv::Write& write) { add_row(write.key); });
    kv::visit_writes(kv::convert_reservations(sealed->locks),
                     [&](const kv::Write& write) { add_row(write.key); });
    kv::add_text_row(table, context_.site, to_integer(id), get_home_site(id), to_milliseconds(age),
                     row_count, rows);
  }
  return table;
}

}  // namespace interlock::txn
