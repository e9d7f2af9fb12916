#include "sql/session/session_activity.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "proto/activity.pb.h"
#include "sql/session/session.h"
#include "sql/session/statement_text.h"

namespace interlock::sql {
namespace {

constexpr std::size_t max_query_size = 1024;  // PostgreSQL's track_activity_query_size.
// A client that is idle for this long after an abort has stopped retrying.
constexpr Duration max_retry_delay = 30s;

static_assert(statement_counter::first_round_trip_cause + kv::round_trip_cause_names.size() <=
              statement_counter::count);

proto::SessionRow::State get_idle_state(Session& session) {
  const TransactionState& transaction = session.get_transaction();
  Scheduler& scheduler = session.get_scheduler();
  // A writer loses its locks at its deadline, although only its next statement gets the error.
  if (transaction.get_status() == TransactionStatus::failed ||
      (transaction.is_open() && scheduler.has_written() &&
       session.get_engine().environment.get_time() >= scheduler.get_deadline())) {
    return proto::SessionRow::IDLE_IN_FAILED_TRANSACTION;
  }
  return transaction.is_open() ? proto::SessionRow::IDLE_IN_TRANSACTION : proto::SessionRow::IDLE;
}

}  // namespace

SessionActivity::SessionActivity(Session& session)
    : session_(session), event_time_(session.get_engine().environment.get_wall_time()) {}

void SessionActivity::begin_batch() {
  const WallTime idle_time =
      std::exchange(event_time_, session_.get_engine().environment.get_wall_time());
  is_active_ = true;
  has_batch_text_ = false;
  if (session_.get_transaction().is_open()) return;
  transaction_time_ = event_time_;
  if (event_time_ - idle_time > max_retry_delay) retry_count_ = 0;
}

void SessionActivity::add_query_text(std::string_view text) {
  constexpr std::string_view separator = "; ";
  if (!std::exchange(has_batch_text_, true)) {
    query_.clear();
    query_time_ = event_time_;
  } else if (query_.size() + separator.size() >= max_query_size || query_.ends_with(text)) {
    return;
  } else {
    query_ += separator;
  }
  query_ += truncate_text(text, max_query_size - query_.size());
}

SessionActivity::Call SessionActivity::begin_call(CachedStatement& statement) {
  StatementTotalsCache& cache = statement.get_totals_cache();
  session_.get_engine().statement_statistics.update_cache(
      cache, statement.get_parsed().text, session_.get_authorization().get_user_name(),
      session_.get_database().id);
  query_id_ = cache.query_id;
  if (session_.get_transaction().get_statement_count() == 0) transaction_time_ = event_time_;
  detect_end_of_retries(statement);
  return {cache.totals, event_time_};
}

// A client has stopped retrying if it begins with another statement, or rolls back an attempt that
// was not aborted.
void SessionActivity::detect_end_of_retries(const CachedStatement& statement) {
  const StatementKind kind = statement.get_kind();
  if (kind == StatementKind::transaction_control) {
    const bool is_rollback = statement.get_parsed().node->transaction_stmt->kind ==
                             PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_ROLLBACK;
    if (is_rollback && !is_attempt_aborted_) retry_count_ = 0;
    return;
  }
  if (kind == StatementKind::empty || kind == StatementKind::session_command) return;
  const std::uint64_t number = session_.get_transaction().get_number();
  if (std::exchange(attempt_number_, number) == number) return;
  is_attempt_aborted_ = false;
  if (std::exchange(first_query_id_, query_id_) != query_id_) retry_count_ = 0;
}

void SessionActivity::add_result(const Call& call, const StatementResult& result) {
  call.totals->counters[statement_counter::rows] += result.row_count;
}

void SessionActivity::finish_call(const Call& call, const StatementResult& result) {
  if (!call.totals) return;
  add_result(call, result);
  record_call(call, error_code::successful_completion);
}

void SessionActivity::fail_call(const Call& call, const Error& error) {
  if (!call.totals) return;
  auto& counters = call.totals->counters;
  ++counters[error.is_retryable() ? statement_counter::aborts : statement_counter::other_errors];
  if (error.code == error_code::deadlock_detected) {
    ++counters[statement_counter::lock_timeouts];
    ++lock_wait_count_;
  }
  if (error.is_retryable()) {
    if (retry_count_++ == 0) first_attempt_time_ = transaction_time_;
    aborted_query_ = query_;
    is_attempt_aborted_ = true;
  } else if (!is_attempt_aborted_ && !session_.get_transaction().has_savepoints()) {
    retry_count_ = 0;
  }
  record_call(call, error.code);
}

void SessionActivity::record_round(const proto::RoundResult& result) {
  for (const proto::PartResult& part : result.parts()) {
    lock_wait_count_ += part.lock_wait_count();
    lock_wait_duration_ += Duration(part.lock_wait_us());
  }
}

void SessionActivity::record_call(const Call& call, std::string_view outcome) {
  EngineEnvironment& environment = session_.get_engine().environment;
  event_time_ = environment.get_wall_time();
  const Duration duration = std::max(event_time_ - call.start_time, Duration::zero());
  call.totals->record_call(duration);
  const Duration wait_duration = std::exchange(lock_wait_duration_, {});
  call.totals->counters[statement_counter::lock_waits] += std::exchange(lock_wait_count_, 0);
  call.totals->counters[statement_counter::lock_wait_us] += wait_duration.count();
  const auto& round_trips = session_.get_scheduler().get_round_trips().counts;
  const auto earlier_round_trips = std::exchange(counted_round_trips_.counts, round_trips);
  if (round_trips != earlier_round_trips) {
    for (std::size_t cause = 0; cause < round_trips.size(); ++cause) {
      call.totals->counters.at(statement_counter::first_round_trip_cause + cause) +=
          round_trips.at(cause) - earlier_round_trips.at(cause);
    }
  }

  const Settings& settings = session_.get_settings();
  if (duration < settings.get_slow_statement_duration()) return;
  std::vector<std::string> causes;
  for (std::size_t cause = 0; cause < round_trips.size(); ++cause) {
    const std::uint32_t count = round_trips.at(cause) - earlier_round_trips.at(cause);
    if (count != 0)
      causes.push_back(fmt::format("{}:{}", kv::round_trip_cause_names.at(cause), count));
  }
  environment.log_event(
      fmt::format("slow statement: duration_ms={} lock_wait_ms={} round_trips=[{}] sqlstate={} "
                  "pid={} user={:?} application_name={:?} query={}",
                  to_milliseconds(duration), to_milliseconds(wait_duration), fmt::join(causes, ","),
                  outcome, session_.get_process_id(), call.totals->user_name,
                  settings.get_value("application_name"), call.totals->query));
}

void SessionActivity::describe_session(proto::SessionRow& row) const {
  const auto encode_time = [](WallTime time) { return time.time_since_epoch().count(); };
  const WallTime now = session_.get_engine().environment.get_wall_time();
  row.set_process_id(session_.get_process_id());
  row.set_user_name(session_.get_authorization().get_user_name());
  row.set_database_id(static_cast<std::uint32_t>(session_.get_database().id));
  row.set_application_name(session_.get_settings().get_value("application_name"));
  row.set_state(is_active_ ? proto::SessionRow::ACTIVE : get_idle_state(session_));
  row.set_query(redact_passwords(query_));
  row.set_query_id(query_id_);
  row.set_transaction_id(to_integer(session_.get_scheduler().get_transaction_id()));
  row.set_start_time_us(encode_time(start_time_));
  row.set_query_time_us(encode_time(query_time_));
  row.set_state_time_us(encode_time(is_active_ && has_batch_text_ ? query_time_ : event_time_));
  row.set_current_time_us(encode_time(now));
  const bool is_idle = row.state() == proto::SessionRow::IDLE;
  if (!is_idle) {
    row.set_transaction_time_us(encode_time(transaction_time_));
    row.set_is_read_only(!session_.get_scheduler().has_written());
  }
  if (retry_count_ == 0 || (is_idle && now - event_time_ > max_retry_delay)) return;
  row.set_retry_count(retry_count_);
  row.set_first_attempt_time_us(encode_time(first_attempt_time_));
  row.set_aborted_query(redact_passwords(aborted_query_));
}

}  // namespace interlock::sql
