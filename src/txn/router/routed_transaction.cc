#include "txn/router/routed_transaction.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/future.h"
#include "kv/error_conversion.h"
#include "txn/errors.h"

namespace interlock::txn {
namespace {

// A transaction that has only read gives up its locks once its client is idle for this long. If its
// reads usually precede a write, the second limit applies.
constexpr Duration max_idle_lock_time = 100ms;
constexpr Duration max_idle_lock_time_before_write = 1s;
// It also does so at its next read, once it is this old.
constexpr Duration max_read_lock_time = 1s;
constexpr std::size_t max_recorded_read_count = 64;

bool has_operations(const kv::Round& round) {
  return std::ranges::any_of(round.parts,
                             [](const kv::Part& part) { return !part.operations.empty(); });
}

bool scans_several_sites(const kv::Round& round) {
  return std::ranges::count_if(round.parts, [](const kv::Part& part) {
           return std::ranges::any_of(part.operations, &kv::Operation::Summary::is_bulk,
                                      &kv::Operation::get_summary);
         }) > 1;
}

}  // namespace

RoutedTransaction::RoutedTransaction(Router& router, std::uint32_t session_id)
    : router_(router),
      session_id_(session_id),
      start_time_(get_time()),
      current_(router, session_id, start_time_, round_trips_) {}

RoutedTransaction::~RoutedTransaction() {
  if (mode_ == Mode::reading || mode_ == Mode::snapshot)
    router_.history.record_read_only_end(reads_);
  if (first_operation_ && !(error_ && error_->is_retryable()))
    router_.history.record_completion(current_.get_operation_hashes(), get_time());
}

void RoutedTransaction::run_round(kv::Round round, Callback on_result) {
  CHECK(!on_result_);
  if (mode_ == Mode::starting && !is_exempt_search(round) && !ticket_.try_admit(get_time()))
    return wait_for_admission(std::move(round), std::move(on_result));
  if (mode_ == Mode::starting && round.commit && !round.read_options && round.timeout_us == 0) {
    mode_ = Mode::writing;
    if (current_.start_only_round(round, on_result)) return;
  }
  round_ = std::move(round);
  on_result_ = std::move(on_result);
  idle_deadline_ = TimePoint::max();
  if (round_.timeout_us != 0) {
    timeout_ = Duration(round_.timeout_us);
  } else if (round_.get_read_options().is_deferrable) {
    timeout_.reset();
  }
  if (activity_ == Activity::collecting_clocks &&
      (!round_.read_options || !has_operations(round_))) {
    switch_task_ = {};
    reader_.reset();
    activity_ = Activity::idle;
  }
  if (activity_ == Activity::idle) start_round();
  update_timer();
}

// A stale read of this node's copies costs the leader nothing, so only its own thread limits it.
bool RoutedTransaction::is_exempt_search(const kv::Round& round) const {
  return round.commit && round.get_read_options().max_staleness_us != 0 && allows_staleness_ &&
         !router_.environment.get_admission().is_thread_overloaded() &&
         std::ranges::all_of(round.parts, [this](const kv::Part& part) {
           return part.site == router_.home_site || router_.mirrors.peek_view(part.site);
         });
}

void RoutedTransaction::wait_for_admission(kv::Round round, Callback on_result) {
  const Duration timeout =
      round.timeout_us != 0 ? Duration(round.timeout_us) : kv::transaction_timeout;
  ticket_.wait_for_turn(get_time(), start_time_ + timeout,
                        [this, round = std::move(round),
                         on_result = std::move(on_result)](std::optional<Error> error) mutable {
                          if (!error) return run_round(std::move(round), std::move(on_result));
                          // The transaction survives the cancel of a round with a savepoint.
                          if (!error->is_retryable() && round.has_savepoint)
                            return on_result(make_part_errors(round, *error));
                          end_transaction(*error);
                          on_result(std::move(*error));
                        });
}

// It does what run_round() would, for a single stale query of one site.
proto::RoundResult* RoutedTransaction::try_inline_search(const kv::Round& round) {
  if (!round.get_read_options().is_whole_transaction || round.parts.size() != 1 ||
      !has_operations(round) || round.record_outcome || round.timeout_us != 0 ||
      !is_exempt_search(round) || !router_.admit_inline_round()) {
    return nullptr;
  }
  auto reader = std::make_unique<SnapshotReader>(router_, round_trips_);
  if (!reader->try_stale_round(round, router_.inline_result)) {
    is_search_long_ = reader->is_read_long();
    return nullptr;
  }
  reader_ = std::move(reader);
  mode_ = Mode::snapshot;
  has_read_ = true;
  if (session_id_ != 0) router_.environment.record_uncoordinated_commit();
  return &router_.inline_result;
}

// It does what run_round() would, for a transaction that speculates and needs no timer.
proto::RoundResult* RoutedTransaction::try_inline_round(kv::Round& round) {
  if (mode_ == Mode::starting && activity_ == Activity::idle) return try_inline_search(round);
  if ((mode_ != Mode::writing && mode_ != Mode::reading) || activity_ != Activity::idle ||
      idle_deadline_ != TimePoint::max() || reader_ || error_ || is_read_exempt_ ||
      round.timeout_us != 0 || round.get_read_options().is_deferrable || !has_operations(round) ||
      !current_.can_answer_inline(round)) {
    return nullptr;
  }
  const TimePoint now = get_time();
  if (now >= get_deadline() || !router_.admit_inline_round()) return nullptr;
  std::swap(round_, round);
  classify_round();
  proto::RoundResult* result = nullptr;
  if (mode_ == Mode::writing || (!current_.has_locks() && expects_write()))
    result = current_.answer_inline(round_, fingerprints_, now);
  is_round_classified_ = result == nullptr;
  std::swap(round_, round);
  return result;
}

void RoutedTransaction::inherit_deadline(const kv::Transaction& earlier) {
  const auto& repeated = static_cast<const RoutedTransaction&>(earlier);
  start_time_ = repeated.start_time_;
  ticket_.inherit_age(repeated.ticket_);
  needs_all_clocks_ = repeated.needs_all_clocks_ || repeated.has_read_;
  allows_staleness_ = false;
}

void RoutedTransaction::cancel() {
  if (ticket_.cancel_wait()) return;
  if (!on_result_) {
    if (mode_ == Mode::writing) current_.cancel_round(/*expects_retry=*/false);
    return;
  }
  if (activity_ == Activity::delivering) return;
  if (!round_.has_savepoint) return abort_transaction(make_canceled_error());
  // The transaction survives, so only a read of a snapshot can simply be dropped.
  if (activity_ == Activity::running_round && mode_ == Mode::snapshot &&
      !current_.is_round_outstanding()) {
    round_task_ = {};
    return deliver_later(make_part_errors(round_, make_canceled_error()));
  }
  current_.interrupt_round();
}

TimePoint RoutedTransaction::get_deadline() const {
  return timeout_ && !error_ ? start_time_ + *timeout_ : TimePoint::max();
}

bool RoutedTransaction::may_write_later() const {
  const kv::ReadOptions options = round_.get_read_options();
  return !round_.commit && !options.is_read_only && !options.is_whole_transaction;
}

bool RoutedTransaction::expects_write() const {
  return may_write_later() && router_.history.precede_write(fingerprints_);
}

void RoutedTransaction::start_round() {
  activity_ = Activity::running_round;
  round_task_ = run_client_round();
  round_task_.start();
}

Task<> RoutedTransaction::run_client_round() {
  try {
    if (get_time() >= get_deadline()) throw make_deadline_error(*timeout_);
    if (error_) throw Error(*error_);
    proto::RoundResult result = co_await route_round();
    const bool has_failed = has_part_error(result);
    // After abort_transaction(), only a commit stands.
    if (error_ && (has_failed || !round_.commit)) throw Error(*error_);
    if (has_failed && !round_.has_savepoint) {
      end_transaction(Error(error_code::in_failed_sql_transaction, "the transaction was aborted"));
    }
    // As at the coordinator, the nodes' own transactions are not counted.
    if (round_.commit && !has_failed && first_operation_ && session_id_ != 0 &&
        !current_.has_sent_commit()) {
      router_.environment.record_uncoordinated_commit();
    }
    deliver_later(std::move(result));
  } catch (const Error& error) {
    end_transaction(error_ && error.code == error_code::query_canceled ? *error_ : error);
    deliver_later(*error_);
  }
}

void RoutedTransaction::classify_round() {
  record_fingerprints();
  // Another attempt would have another id, so one whose id the client knows must not switch.
  if (has_operations(round_) ? !round_.read_options || (round_.record_outcome && !reader_)
                             : round_.record_outcome && mode_ != Mode::snapshot) {
    begin_writing();
  }
}

Task<proto::RoundResult> RoutedTransaction::route_round() {
  if (is_read_exempt_) return run_exempt_read();
  if (!std::exchange(is_round_classified_, false)) classify_round();
  // The switch to a snapshot has validated the results that the session still lists.
  if (mode_ == Mode::snapshot) round_.speculative_sites = 0;
  // A snapshot needs no validation unless a write follows.
  if (mode_ == Mode::snapshot && round_.commit) current_.discard_reads();
  if (mode_ == Mode::writing || !has_operations(round_) ||
      (round_.commit && current_.has_unlocked_results())) {
    return current_.run_round(round_, fingerprints_);
  }
  return run_read();
}

void RoutedTransaction::record_fingerprints() {
  fingerprints_ = list_fingerprints(round_);
  const std::size_t first_index = current_.get_operation_hashes().size();
  current_.record_client_round(fingerprints_, round_.commit);
  if (!first_operation_ && !fingerprints_.empty()) {
    first_operation_ = fingerprints_.front();
    const std::optional<ValidationFailures> failures =
        may_write_later()
            ? router_.history.take_expected_retry(session_id_, *first_operation_, get_time())
            : std::nullopt;
    // The retry of a writer must not lose its locks to a snapshot again.
    if (failures && mode_ == Mode::starting) mode_ = Mode::writing;
    if (failures) current_.inherit_failures(*failures);
  }
  if (!fingerprints_.empty() && may_write_later()) prevent_starvation(first_index);
  if (!round_.read_options || round_.get_read_options().is_whole_transaction ||
      round_.get_read_options().is_read_only) {
    return;
  }
  for (const Fingerprint& read : fingerprints_) {
    if (reads_.size() < max_recorded_read_count &&
        std::ranges::count(reads_, read.program_hash, &Fingerprint::program_hash) == 0) {
      reads_.push_back(read);
    }
  }
}

// Priority does nothing for results that are not locked, so work that keeps failing must lock them.
void RoutedTransaction::prevent_starvation(std::size_t first_index) {
  const StatementHistory& history = router_.history;
  const bool is_starving =
      history.is_starving(current_.get_operation_hashes(), first_index, get_time());
  if (is_starving) current_.forbid_speculation();
  if ((mode_ == Mode::starting || mode_ == Mode::reading) && round_.read_options.has_value() &&
      (is_starving || history.predict_snapshot_failure(fingerprints_, get_time()))) {
    mode_ = Mode::writing;
  }
}

void RoutedTransaction::begin_writing() {
  if (std::exchange(mode_, Mode::writing) == Mode::writing) return;
  router_.history.record_write(reads_);
  if (reader_) current_.check_reads_can_be_validated();
  reader_.reset();
}

Task<proto::RoundResult> RoutedTransaction::run_read() {
  if (mode_ == Mode::starting) co_await choose_read_mode();
  proto::RoundResult result;
  if (mode_ == Mode::reading) {
    const bool has_result = co_await read_under_locks(result);
    if (!has_result) co_await switch_to_snapshot();
  }
  if (mode_ == Mode::snapshot) {
    if (current_.take_interruption()) co_return make_part_errors(round_, make_canceled_error());
    std::optional<Error> outdated = co_await reader_->run_round(round_, result);
    if (outdated && !has_read_ && std::exchange(allows_staleness_, false)) {
      mode_ = Mode::starting;
      reader_.reset();
      co_return co_await run_read();
    }
    if (outdated && round_.get_read_options().is_whole_transaction) {
      outdated->code = error_code::stale_catalog;  // The session repeats the statement.
      outdated->hint = "Run the statement in a transaction block.";
    }
    if (outdated) throw std::move(*outdated);
    if (may_write_later()) {
      current_.record_snapshot_reads(round_, result, reader_->get_timestamp());
    }
  }
  has_read_ = true;
  if (!may_write_later()) current_.discard_reads();
  if (round_.commit && !has_part_error(result)) {
    round_.parts.clear();
    round_.catalog_version.reset();
    co_await current_.run_round(round_, {});
  }
  co_return result;
}

Task<proto::RoundResult> RoutedTransaction::run_exempt_read() {
  CHECK(has_fixed_snapshot());
  proto::RoundResult result;
  std::optional<Error> outdated = co_await reader_->run_round(round_, result);
  if (outdated) throw std::move(*outdated);
  co_return result;
}

Task<> RoutedTransaction::choose_read_mode() {
  const kv::ReadOptions options = round_.get_read_options();
  const bool is_last_statement = round_.commit || options.is_whole_transaction;
  if (options.max_staleness_us != 0 && allows_staleness_ && !expects_write()) {
    reader_ = std::make_unique<SnapshotReader>(router_, round_trips_);
    if (is_search_long_) reader_->expect_long_read();
    co_await reader_->choose_stale_timestamp(round_, Duration(options.max_staleness_us));
    if (reader_->get_timestamp() == 0) reader_.reset();
  }
  if (reader_) {
    mode_ = Mode::snapshot;
  } else if ((options.is_deferrable && !round_.commit) ||
             (is_last_statement && needs_all_clocks_)) {
    co_await switch_to_snapshot();
  } else if (is_last_statement) {
    reader_ = std::make_unique<SnapshotReader>(router_, round_trips_);
    mode_ = Mode::snapshot;
  } else {
    mode_ = Mode::reading;
  }
}

// Returns false if the read should use a snapshot: it is large, or would have to wait.
Task<bool> RoutedTransaction::read_under_locks(proto::RoundResult& result) {
  const bool may_switch = !expects_write();
  // A transaction that only reads must not fail a validation, so it does not begin to speculate.
  if (may_switch && !current_.has_unlocked_results()) round_.may_speculate = false;
  std::optional<proto::RoundResult> answer;
  if (!may_switch) {
    answer = co_await current_.run_round(round_, fingerprints_);
  } else {
    const bool is_old =
        get_time() - start_time_ > (has_read_ ? max_read_lock_time : kv::transaction_timeout / 2);
    const bool may_lock = !is_old && !scans_several_sites(round_);
    answer = co_await current_.run_small_read(round_, fingerprints_, may_lock);
  }
  if (!answer) co_return false;
  result = std::move(*answer);
  if (current_.has_locks() && !round_.commit) {
    idle_deadline_ =
        get_time() + (may_switch ? max_idle_lock_time : max_idle_lock_time_before_write);
  }
  co_return true;
}

// The locks keep the earlier reads true until the timestamp, which must be within their leases.
Task<> RoutedTransaction::switch_to_snapshot() {
  const bool is_idle = activity_ == Activity::switching;
  if (has_read_) {
    co_await current_.lock_all_results();
  } else {
    current_.abort_attempt(/*expects_retry=*/false);
  }
  reader_ = std::make_unique<SnapshotReader>(router_, round_trips_);
  if (is_idle && on_result_ && !round_.read_options) {
    reader_.reset();
    co_return;
  }
  if (is_idle) activity_ = Activity::collecting_clocks;
  co_await reader_->collect_clocks();
  if (is_idle) activity_ = Activity::switching;
  if (has_read_) co_await current_.release_locks(reader_->get_timestamp());
  mode_ = Mode::snapshot;
}

Task<> RoutedTransaction::switch_idle_reader() {
  CHECK(mode_ == Mode::reading);
  activity_ = Activity::switching;
  try {
    co_await switch_to_snapshot();
  } catch (const Error& error) {
    end_transaction(error_.value_or(error));
  }
  activity_ = Activity::idle;
  if (on_result_) start_round();
}

void RoutedTransaction::handle_timer() {
  if (activity_ == Activity::delivering) {
    activity_ = Activity::idle;
    current_.take_interruption();
    update_timer();
    // The callback may destroy this object.
    return std::exchange(on_result_, nullptr)(*std::exchange(result_, std::nullopt));
  }
  if (get_time() >= get_deadline()) {
    abort_transaction(make_deadline_error(*timeout_));
  } else if (get_time() >= idle_deadline_) {
    CHECK(activity_ == Activity::idle);
    idle_deadline_ = TimePoint::max();
    switch_task_ = switch_idle_reader();
    switch_task_.start();
  }
  update_timer();
}

void RoutedTransaction::update_timer() {
  // An attempt enforces the default timeout itself, and speculation holds nothing.
  const bool has_own_deadline = reader_ || (timeout_ && *timeout_ < kv::transaction_timeout);
  timer_.set_time(activity_ == Activity::delivering
                      ? TimePoint{}
                      : std::min(idle_deadline_, has_own_deadline || activity_ != Activity::idle
                                                     ? get_deadline()
                                                     : TimePoint::max()));
}

void RoutedTransaction::deliver_later(Result<proto::RoundResult> result) {
  CHECK(on_result_ != nullptr);
  activity_ = Activity::delivering;
  result_ = std::move(result);
  is_read_exempt_ = false;
  update_timer();
}

void RoutedTransaction::end_transaction(Error error) {
  const ValidationFailures& failures = current_.get_failures();
  if (mode_ != Mode::ended && error.is_retryable() && first_operation_ &&
      (failures.get_count() > 0 || (mode_ == Mode::writing && !reads_.empty()))) {
    router_.history.expect_retry(session_id_, *first_operation_, failures, get_time());
    if (failures.get_count() > 0 || current_.has_used_snapshot()) {
      router_.history.record_unlocked_abort(current_.get_operation_hashes(), start_time_,
                                            get_time());
    }
  }
  if (error.is_retryable())
    router_.environment.get_admission().expect_retry(session_id_, get_time());
  error_ = std::move(error);
  mode_ = Mode::ended;
  idle_deadline_ = TimePoint::max();
  reader_.reset();
  current_.abort_attempt(error_->is_retryable());
}

// For a cancel or the deadline, which arrive while the coroutines are suspended.
void RoutedTransaction::abort_transaction(Error error) {
  if (current_.is_round_outstanding()) {
    error_ = std::move(error);
    return current_.cancel_round(error_->is_retryable());  // Its commit may be on the way.
  }
  switch_task_ = {};
  round_task_ = {};
  activity_ = Activity::idle;
  end_transaction(std::move(error));
  if (on_result_) deliver_later(*error_);
}

}  // namespace interlock::txn
