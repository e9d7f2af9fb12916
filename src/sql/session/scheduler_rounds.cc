// The methods of Scheduler that send one round of the attempt, and distribute its results.

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "sql/session/scheduler.h"
#include "sql/session/session.h"

namespace interlock::sql {
namespace {

constexpr int max_schema_conflict_count = 2;

}  // namespace

// Returns an empty task if this node has answered the round at once.
Task<> Scheduler::run_merged_round(bool should_commit) {
  if (has_attempt_ended_) {
    // A later statement's error has ended the attempt before an earlier one read its next page.
    for (const std::unique_ptr<PendingStatement>& statement : statements_) {
      if (statement->get_state() == PendingStatement::State::failed)
        report_failure(statement->get_error());
    }
  }
  if (!has_sent_round_) schema_conflict_count_ = std::exchange(next_schema_conflict_count_, 0);
  if (!should_commit) mark_write_statements(next_round_);
  kv::Round& round = next_round_.get_round();
  round.commit = should_commit;
  round.record_outcome = is_id_revealed_;
  round.may_speculate = may_speculate();
  proto::RoundResult* result = try_inline_round(round);
  if (result == nullptr) return await_merged_round(std::exchange(next_round_, {}), should_commit);
  // The status of an inline result renews no lease, so it needs no stamp.
  if (Task<> validation = round.catalog_version
                              ? session_.get_transaction_catalog().validate_round_result(
                                    result->catalog_status(), {})
                              : Task<>()) {
    return await_validation(std::move(validation), std::exchange(next_round_, {}),
                            std::move(*result));
  }
  distribute_results(next_round_, result, nullptr, /*should_commit=*/false);
  next_round_.clear();
  return {};
}

proto::RoundResult* Scheduler::try_inline_round(kv::Round& round) {
  TransactionCatalog& catalog = session_.get_transaction_catalog();
  // Both kinds of results rely on the catalog's lease: speculated ones, and stale ones.
  const bool may_be_local = round.commit ? !has_sent_round_ && !is_commit_observable() &&
                                               session_.get_settings().get_max_staleness() != 0s
                                         : has_speculated_ && transaction_ && round.may_speculate;
  if (!may_be_local || cancel_reason_ || has_attempt_ended_ || !catalog.is_validated())
    return nullptr;
  round.catalog_version = catalog.get_round_version();
  round.lock_timeout_us = session_.get_settings().get_lock_timeout().count();
  const RoundTraits traits = annotate_round(round);
  proto::RoundResult* result = get_attempt().try_inline_round(round);
  if (result == nullptr) return nullptr;
  has_sent_round_ = true;
  catalog.expire_confirmation();
  record_result(traits, result);
  return result;
}

Task<> Scheduler::await_validation(Task<> validation, MergedRound merged,
                                   proto::RoundResult result) {
  std::optional<Error> failure;
  try {
    co_await validation;
  } catch (const Error& error) {
    failure = record_catalog_failure(error);
  }
  distribute_results(merged, &result, failure ? &*failure : nullptr, /*should_commit=*/false);
}

Task<> Scheduler::await_merged_round(MergedRound merged, bool should_commit) {
  Result<proto::RoundResult> result = co_await run_attempt_round(merged.take_round());
  distribute_results(merged, result.has_value() ? &*result : nullptr,
                     result.has_value() ? nullptr : &result.error(), should_commit);
}

// `first_error` is that of the whole round, or null. `result` is then not used.
void Scheduler::distribute_results(const MergedRound& merged, proto::RoundResult* result,
                                   const Error* first_error, bool should_commit) {
  // Speculative results that are still pending may be why the round failed.
  if (first_error != nullptr && (merged.is_empty() || has_speculated_ || notification_range_))
    report_failure(*first_error);

  for (const std::unique_ptr<PendingStatement>& statement : statements_) {
    if (statement->get_state() != PendingStatement::State::awaiting_round) continue;
    first_error != nullptr ? statement->receive_error(*first_error)
                           : statement->receive_results(merged, *result);
    if (statement->get_state() == PendingStatement::State::has_results) ++unresumed_count_;
    if (statement->get_state() == PendingStatement::State::failed)
      first_error = &statement->get_error();
  }
  if (const auto range = std::exchange(notification_range_, {}); range && first_error == nullptr) {
    const Result<OperationResults> sent = merged.take_results(*range, *result);
    if (!sent.has_value()) report_failure(sent.error());
  }
  has_committed_ = should_commit && first_error == nullptr && is_commit_observable();
  if (has_committed_) cancel_reason_.reset();
  // The earlier results are withheld too, so that the whole attempt can run again.
  if (can_restart_ && first_error != nullptr && first_error->code == error_code::stale_catalog) {
    report_failure(*first_error);
  }
}

Task<OperationResults> Scheduler::read_snapshot(SiteOperations operations) {
  MergedRound merged;
  const MergedRound::Range range = merged.add_operations(operations);
  kv::Round round = merged.take_round();
  check_not_canceled();
  if (has_fixed_snapshot()) {
    transaction_->exempt_next_read();
  } else {
    CHECK(!has_sent_round_);
    round.read_options = {.is_deferrable = true};
    round.timeout_us = kv::transaction_timeout.count();
  }
  Result<proto::RoundResult> result = co_await send_attempt_round(std::move(round));
  Result<OperationResults> results =
      result.has_value() ? merged.take_results(range, *result) : result.error();
  if (results.has_value()) co_return std::move(*results);
  // The pending statements cannot run in an attempt that has ended.
  if (has_attempt_ended_) report_failure(results.error());
  check_not_canceled();
  throw Error(results.error());
}

void Scheduler::count_schema_conflict(const Error& error) {
  // The router does not recognize such a retry, because its plans differ.
  const bool has_outdated_reads =
      has_failed_validation() && session_.get_transaction_catalog().has_advanced();
  if (error.code == error_code::stale_catalog || has_outdated_reads ||
      (error.is_retryable() && schema_conflict_count_ >= max_schema_conflict_count)) {
    next_schema_conflict_count_ = std::min(schema_conflict_count_ + 1, max_schema_conflict_count);
  }
}

// A block that may write plans with the current catalog, so only its locks can keep repeated schema
// changes from ending each of its attempts.
bool Scheduler::keeps_read_locks() const {
  const TransactionState& transaction = session_.get_transaction();
  return schema_conflict_count_ >= max_schema_conflict_count &&
         transaction.get_status() == TransactionStatus::in_block &&
         !session_.get_settings().is_read_only() && !transaction.is_long_read() &&
         !has_fixed_snapshot();
}

// Outside a block, a read has no COMMIT after it at which its client could expect 40001.
bool Scheduler::may_speculate() const {
  const Settings& settings = session_.get_settings();
  return settings.is_speculation_enabled() && !keeps_read_locks() &&
         session_.get_transaction().get_schema_guard().get_age() == 0us &&
         (has_written_ || (session_.get_transaction().get_status() == TransactionStatus::in_block &&
                           !settings.get_transaction_modes().is_read_only &&
                           settings.get_transaction_timeout() <= kv::transaction_timeout));
}

// Lets the gateway send a write that finds no row to its site at once. Validating that result
// afterwards could only abort the transaction.
void Scheduler::mark_write_statements(MergedRound& merged) const {
  for (const std::unique_ptr<PendingStatement>& statement : statements_) {
    if (statement->get_state() == PendingStatement::State::awaiting_round &&
        statement->counts_written_rows() &&
        statement->get_continuation() != Continuation::more_rounds) {
      merged.mark_write_statement(statement->get_operation_range());
    }
  }
}

void Scheduler::start_round(kv::Transaction& transaction, kv::Round round,
                            std::function<void(Result<proto::RoundResult>)> on_result) {
  if (cancel_reason_) return on_result(*cancel_reason_);
  round.lock_timeout_us = session_.get_settings().get_lock_timeout().count();
  transaction.run_round(std::move(round), std::move(on_result));
}

// A second call for the same round changes nothing.
Scheduler::RoundTraits Scheduler::annotate_round(kv::Round& round) {
  round.may_write = notification_range_ ||
                    std::ranges::any_of(
                        statements_, [](const auto& statement) { return statement->may_write(); });
  rollback_tracker_.annotate_round(round, round.may_write);
  add_read_options(round);
  round.is_schema_change = std::ranges::any_of(statements_, [](const auto& statement) {
    return statement->get_description().effect == StatementEffect::schema_change;
  });
  round.speculative_sites = speculative_sites_;
  round.min_age_us = session_.get_transaction().get_schema_guard().get_age().count();
  RoundTraits traits{.survives_errors = round.has_savepoint,
                     .is_commit = round.commit,
                     .may_lock = round.may_write};
  for (const kv::Part& part : round.parts) traits.sites |= std::uint64_t{1} << part.site;
  return traits;
}

Task<Result<proto::RoundResult>> Scheduler::send_attempt_round(kv::Round round) {
  if (cancel_reason_) co_return *cancel_reason_;
  const RoundTraits traits = annotate_round(round);
  has_sent_round_ = true;
  kv::Transaction& transaction = get_attempt();
  const Future<Result<proto::RoundResult>> finished;
  if (traits.is_commit && round.catalog_version) {
    Task<> validation = run_validated_commit(transaction, std::move(round), finished);
    co_await validation;
  } else {
    start_round(transaction, std::move(round), finished.get_resolver());
  }
  interrupt_wait_ = [&transaction] { transaction.cancel(); };
  Result<proto::RoundResult> result = co_await finished;
  interrupt_wait_ = nullptr;
  record_result(traits, result.has_value() ? &*result : nullptr);
  if (traits.is_commit && !result.has_value() &&
      result.error().code == error_code::statement_completion_unknown)
    unknown_outcome_ = result.error();
  co_return result;
}

// `result` is null if the round has failed.
void Scheduler::record_result(const RoundTraits& traits, const proto::RoundResult* result) {
  if (result != nullptr) session_.get_activity().record_round(*result);
  round_trips_ += transaction_->take_round_trips();
  if (result != nullptr && result->is_speculative()) {
    has_speculated_ = true;
    has_speculated_locks_ |= traits.may_lock;
    speculative_sites_ |= traits.sites;
  }
  has_attempt_ended_ =
      result == nullptr || (!traits.survives_errors &&
                            std::ranges::any_of(result->parts(), &proto::PartResult::has_error));
  if (has_attempt_ended_ || traits.is_commit) {
    speculative_sites_ = 0;
    has_speculated_locks_ = false;
  }
}

void Scheduler::add_read_options(kv::Round& round) const {
  const Settings& settings = session_.get_settings();
  if (const Duration timeout = settings.get_transaction_timeout(); timeout != 0s)
    round.timeout_us = timeout.count();
  if (has_written_ || keeps_read_locks()) return;
  const TransactionModes modes = settings.get_transaction_modes();
  round.read_options = {
      .is_whole_transaction = session_.is_single_query(),
      .is_read_only = modes.is_read_only,
      .is_deferrable =
          round.get_read_options().is_deferrable || (modes.is_read_only && modes.is_deferrable),
      .max_staleness_us = static_cast<std::uint64_t>(settings.get_max_staleness().count())};
}

}  // namespace interlock::sql
