#include "sql/session/schema_guard.h"

#include <algorithm>
#include <string>
#include <utility>

#include "base/future.h"
#include "base/hash.h"
#include "sql/execute/key_description.h"
#include "sql/execute/raw_operations.h"
#include "sql/session/session.h"

namespace interlock::sql {
namespace {

std::uint64_t hash_user(Session& session) {
  return hash_bytes(session.get_authorization().get_user_name());
}

}  // namespace

bool SchemaGuard::begin_statement(Session& session) {
  Engine& engine = session.get_engine();
  query_id_ = session.get_activity().get_query_id();
  expects_retry_ = false;
  if (tracker_ == nullptr) {
    tracker_ = &engine.schema_starvation;
    statement_tracker_ = &engine.statement_starvation;
    if (const auto& catalog = engine.catalog_cache.get_catalog())
      first_catalog_version_ = catalog->get_version();
    shared_key_ = query_id_;
    session_key_ = combine_hashes(query_id_, session.get_process_id());
  }
  if (!statement_tracker_->is_empty()) {
    const std::uint64_t key = combine_hashes(hash_user(session), query_id_);
    if (statement_tracker_->has_record(key)) statement_keys_.insert(key);
  }
  // A later request would deadlock with the changes that wait for the transaction's locks.
  const Scheduler& scheduler = session.get_scheduler();
  const bool may_lock =
      !has_requested_lock_ && !scheduler.has_sent_round() && !scheduler.has_pending_statements() &&
      !tracker_->is_empty() &&
      !(session.get_transaction().is_long_read() && session.get_settings().is_read_only());
  if (may_lock) {
    const TimePoint now = engine.environment.get_time();
    const auto shared = tracker_->find_starvation(shared_key_, now);
    const auto own = tracker_->find_starvation(session_key_, now);
    const auto user = statement_tracker_->is_empty()
                          ? SchemaStarvationTracker::Starvation{}
                          : statement_tracker_->find_group_starvation(hash_user(session), now);
    starvation_ = {std::max({shared.age, own.age, user.age}),
                   shared.needs_lock || own.needs_lock || user.needs_lock, shared.failed_query_id};
  }
  has_run_failed_query_ = has_run_failed_query_ || query_id_ == starvation_.failed_query_id;
  return may_lock && starvation_.needs_lock;
}

Task<std::shared_ptr<void>> share_schema_lock(Session& session, bool has_deadline) {
  kv::Round round;
  // Any user can make a transaction starve, so its lock has no more power than that user's own
  // change: it queues with the changes, without its age, and they can take it away. The next lock
  // then counts as an older retry, which only a revocation aborts.
  round.is_schema_change = true;
  round.lock_timeout_us = session.get_settings().get_lock_timeout().count();
  kv::Part& part =
      round.get_part(session.get_transaction_catalog().get_site_map().get_schema_lock_site());
  part.operations.emplace_back(make_shared_schema_lock_operation());
  const Future<Result<proto::RoundResult>> finished;
  const std::shared_ptr<kv::Transaction> holder =
      session.get_engine().transactions.begin_transaction(session.get_process_id());
  holder->run_round(std::move(round), finished.get_resolver());
  const Result<proto::RoundResult> result =
      co_await session.get_scheduler().wait_for_event(finished, has_deadline);
  co_return result.has_value() ? holder : nullptr;
}

Task<> SchemaGuard::acquire_lock(Session& session) {
  has_requested_lock_ = true;
  lock_holder_ = co_await share_schema_lock(session, /*has_deadline=*/true);
}

void SchemaGuard::record_error(Session& session, const Error& error) {
  const bool is_stale = error.code == error_code::stale_catalog;
  if (tracker_ == nullptr || (!is_stale && !error.is_retryable())) return;
  expects_retry_ = true;
  const Engine& engine = session.get_engine();
  const SchemaStarvationTracker::Failure failure{
      .query_id = query_id_,
      .catalog_version = engine.catalog_cache.get_catalog()->get_version(),
      .is_schema_conflict = is_stale || error.message.find(schema_key_text) != std::string::npos,
      .time = engine.environment.get_time()};
  tracker_->record_failure(shared_key_, failure);
  tracker_->record_failure(session_key_, failure);
  const bool has_met_change =
      failure.is_schema_conflict || failure.catalog_version != first_catalog_version_;
  if (!has_met_change || query_id_ == shared_key_) return;
  // The lock must precede the first statement. If neither that nor the session identifies the
  // retries of a starving statement, any transaction of its user may be the next one.
  const std::uint64_t key = combine_hashes(hash_user(session), query_id_);
  statement_tracker_->record_failure(key, failure);
  const auto needs_lock = [&](const SchemaStarvationTracker& tracker, std::uint64_t tracked_key) {
    return tracker.find_starvation(tracked_key, failure.time).needs_lock;
  };
  if (needs_lock(*statement_tracker_, key) && !needs_lock(*tracker_, shared_key_) &&
      !needs_lock(*tracker_, session_key_)) {
    statement_tracker_->share_starvation(key, hash_user(session));
  }
}

void SchemaGuard::end_transaction(bool is_committed) {
  if (tracker_ != nullptr && (is_committed || !expects_retry_)) {
    tracker_->record_completion(session_key_);
    if (has_run_failed_query_) tracker_->record_completion(shared_key_);
    for (const std::uint64_t key : statement_keys_) statement_tracker_->record_completion(key);
  }
  *this = {};
}

}  // namespace interlock::sql
