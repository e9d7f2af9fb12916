// The methods of Scheduler that validate the transaction's reads of the catalog with its rounds.

#include <optional>
#include <utility>

#include "sql/session/scheduler.h"
#include "sql/session/session.h"

namespace interlock::sql {

bool Scheduler::has_pending_output() const {
  return !statements_.empty() || session_.get_transaction_catalog().has_unconfirmed_reads();
}

// True if the next output, or the effect of a task, may rest on an outdated catalog.
bool Scheduler::needs_catalog_confirmation() const {
  const TransactionCatalog& catalog = session_.get_transaction_catalog();
  if (statements_.empty() || statements_.front()->get_state() != PendingStatement::State::failed)
    return catalog.has_unconfirmed_reads();
  return catalog.needs_confirmation_of(statements_.front()->get_error());
}

Task<> Scheduler::confirm_catalog() {
  try {
    co_await session_.get_transaction_catalog().confirm();
  } catch (const Error& error) {
    if (statements_.empty()) throw;
    report_failure(error);
  }
}

Task<> Scheduler::validate_earlier_results() {
  if (has_speculated_) return lock_speculative_results();
  // Only a round shows that the attempt still has its locks.
  const bool may_have_locks = has_sent_round_ && !has_attempt_ended_ && !has_fixed_snapshot();
  return may_have_locks ? validate_speculation(/*checks_locks=*/true) : Task<>();
}

Task<> Scheduler::lock_speculative_results() {
  if (!has_speculated_) co_return;
  speculative_sites_ = ~std::uint64_t{0};
  co_await validate_speculation();
}

// A cancel leaves the attempt to a savepoint.
Error Scheduler::record_catalog_failure(const Error& error) {
  if (error.code != error_code::query_canceled || !has_savepoints()) has_attempt_ended_ = true;
  speculative_sites_ = 0;
  return error;
}

Task<Result<proto::RoundResult>> Scheduler::run_attempt_round(kv::Round round) {
  TransactionCatalog& catalog = session_.get_transaction_catalog();
  // A commit that only releases locks returns no result.
  const bool needs_validation = !round.parts.empty() || has_written_ || has_speculated_;
  const bool commits_observably = round.commit && is_commit_observable();
  try {
    if (needs_validation && !catalog.is_validated()) co_await catalog.validate_reads();
  } catch (const Error& error) {
    co_return record_catalog_failure(error);
  }
  const std::optional<std::uint64_t> version =
      needs_validation ? catalog.get_round_version() : std::nullopt;
  round.catalog_version = version;
  const CatalogCache::Stamp start = session_.get_engine().catalog_cache.take_stamp();
  catalog.expire_confirmation();
  Task<Result<proto::RoundResult>> sending = send_attempt_round(std::move(round));
  Result<proto::RoundResult> result = co_await sending;
  if (!result.has_value()) co_return result;
  try {
    if (version) {
      Task<> validation = catalog.validate_round_result(result->catalog_status(), start);
      if (validation) co_await validation;
    }
  } catch (const Error& error) {
    // A logged commit has CATALOG_CONFIRMED, which needs no validation, so this one wrote nothing.
    co_return record_catalog_failure(error);
  }
  if (commits_observably && !has_attempt_ended_) catalog.discard_reads();
  co_return result;
}

// Validates the reads again whenever the coordinator finds another catalog version than theirs.
Task<> Scheduler::run_validated_commit(kv::Transaction& transaction, kv::Round round,
                                       const Future<Result<proto::RoundResult>>& finished) {
  TransactionCatalog& catalog = session_.get_transaction_catalog();
  commit_result_.reset();
  transaction.set_catalog_listener([this] { wake_commit(); });
  start_round(transaction, std::move(round), [this](Result<proto::RoundResult> result) {
    commit_result_ = std::move(result);
    wake_commit();
  });
  std::optional<Error> failure;
  while (!commit_result_) {
    const Future<bool> woken;
    wake_commit_ = woken.get_resolver();
    interrupt_wait_ = [&transaction] { transaction.cancel(); };
    co_await woken;
    interrupt_wait_ = nullptr;
    if (commit_result_ || failure) continue;
    try {
      co_await catalog.confirm();
      transaction.accept_catalog(*catalog.get_round_version());
    } catch (const Error& error) {
      failure = error;
    }
    if (failure && !commit_result_) transaction.cancel();
  }
  // After cancel(), the commit may still succeed with a version that was accepted earlier.
  if (failure && !commit_result_->has_value() &&
      commit_result_->error().code == error_code::query_canceled) {
    commit_result_ = *failure;
  }
  finished.get_resolver()(*std::exchange(commit_result_, std::nullopt));
}

void Scheduler::wake_commit() {
  if (const auto resolve = std::exchange(wake_commit_, std::nullopt)) (*resolve)(true);
}

}  // namespace interlock::sql
