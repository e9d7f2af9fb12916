#include "txn/gateway/snapshot_gateway.h"

#include <algorithm>
#include <optional>

#include "kv/error_conversion.h"
#include "txn/errors.h"
#include "txn/gateway/read_record.h"
#include "txn/gateway/snapshot_reader.h"

namespace interlock::txn {
namespace {

// A transaction that has only read gives up its locks once its client is idle for this long. If its
// reads usually precede a write, the second limit applies.
constexpr Duration max_idle_lock_time = 100ms;
constexpr Duration max_idle_lock_time_before_write = 1s;
// It also does so at its next read, once it is this old.
constexpr Duration max_read_lock_time = 1s;
// Sites keep every recent timestamp readable, and must be told about older ones.
constexpr Duration hold_interval = 500ms;

bool has_operations(const proto::Round& round) {
  return std::ranges::any_of(round.parts(),
                             [](const proto::Part& part) { return !part.operations().empty(); });
}

bool scans_several_sites(const proto::Round& round) {
  return std::ranges::count_if(round.parts(), [](const proto::Part& part) {
           return std::ranges::any_of(part.operations(), &proto::Operation::is_bulk);
         }) > 1;
}

bool has_error(const proto::RoundResult& result) {
  return std::ranges::any_of(result.parts(), &proto::PartResult::has_error);
}

proto::RoundResult make_part_errors(const proto::Round& round, const Error& error) {
  proto::RoundResult result;
  for (int index = 0; index < round.parts_size(); ++index) {
    *result.add_parts()->mutable_error() = kv::encode_error(error);
  }
  return result;
}

Error make_canceled_error() {
  return {error_code::query_canceled, "canceling statement due to user request"};
}

Error make_changed_rows_error() {
  Error error(error_code::serialization_failure,
              "could not serialize access: rows that the transaction read have since changed");
  error.hint = "Retry the transaction, or read the rows with FOR UPDATE.";
  return error;
}

}  // namespace

class SnapshotGateway::Transaction final : public kv::Transaction {
 public:
  using Callback = std::function<void(Result<proto::RoundResult>)>;

  Transaction(SnapshotGateway& gateway, AttemptFactory begin_attempt)
      : gateway_(gateway),
        begin_attempt_(std::move(begin_attempt)),
        attempt_(begin_attempt_()),
        start_time_(get_time()) {}

  ~Transaction() override {
    if (!state_) return;
    gateway_.timers_.erase({state_->timer, state_->handle});
    gateway_.readers_.erase(state_->handle);
  }

  void run_round(proto::Round round, Callback on_result) override {
    if (state_ && mode_ != Mode::locking && !has_operations(round)) round.mutable_read_options();
    const bool is_read =
        round.has_read_options() && gateway_.service_.get_cluster_version() >= ClusterVersion::v2;
    if (!state_ && (mode_ == Mode::locking || !is_read) && round.timeout_us() == 0) {
      mode_ = Mode::locking;
      return attempt_->run_round(std::move(round), std::move(on_result));
    }
    if (!state_) state_ = std::make_unique<State>(gateway_.next_handle_++);
    if (!is_read) round.clear_read_options();
    State& state = *state_;
    state.round = std::move(round);
    state.on_result = std::move(on_result);
    state.idle_deadline = TimePoint::max();
    if (state.round.timeout_us() != 0) {
      state.timeout = Duration(state.round.timeout_us());
    } else if (state.round.read_options().is_deferrable()) {
      state.timeout.reset();
    }
    // An idle transaction that has begun to switch can still keep its locks.
    if (state.step == Step::collecting_clocks && (!is_read || !has_operations(state.round))) {
      state.reader->cancel();
      state.step = Step::none;
    }
    if (state.step == Step::none) dispatch_round();
    update_timer();
  }

  void inherit_deadline(const kv::Transaction& earlier) override {
    const auto& repeated = static_cast<const Transaction&>(earlier);
    attempt_->inherit_deadline(*repeated.attempt_);
    start_time_ = repeated.start_time_;
    needs_all_clocks_ =
        repeated.needs_all_clocks_ || (repeated.state_ && repeated.state_->has_read);
    allows_staleness_ = false;
  }

  void cancel() override {
    if (!state_) return attempt_->cancel();
    State& state = *state_;
    if (!state.on_result || state.step == Step::reporting) return;
    if (state.step == Step::running_attempt) return attempt_->cancel();
    if (!state.round.has_savepoint()) return fail_later(make_canceled_error());
    // The transaction survives, so a switch must finish first.
    state.is_canceled = true;
    if (state.step != Step::reading) return;
    state.reader->cancel();
    dispatch_round();
  }

  bool has_tentative_timestamp() const override {
    return state_ && state_->reader && state_->reader->is_tentative();
  }

  TransactionId get_id() const override { return attempt_->get_id(); }

  LogicalTime get_timestamp() const { return state_->reader->get_timestamp(); }

  void run_timer() {
    State& state = *state_;
    state.timer = TimePoint::max();
    if (state.step == Step::reporting) return report_result(*std::exchange(state.report, {}));
    if (get_time() >= get_deadline()) {
      expire();
    } else if (std::exchange(state.idle_deadline, TimePoint::max()) <= get_time()) {
      switch_to_snapshot();
    }
    update_timer();
  }

 private:
  using Failure = SnapshotReader::Failure;

  enum class Mode {
    undecided,    // It has sent nothing.
    provisional,  // It has only read, under locks.
    snapshot,     // It holds no locks.
    locking,      // It has written or must not switch, so it keeps its locks until it ends.
  };
  enum class Step {
    none,
    running_attempt,  // attempt_ runs a round for the client.
    collecting_clocks,
    releasing_locks,
    validating,
    reading,    // Includes the choice of a stale timestamp.
    reporting,  // The timer passes `report` to the client.
  };

  // A transaction that writes in its first round has none of this.
  struct State {
    explicit State(Handle own_handle) : handle(own_handle) {}

    const Handle handle;
    Step step = Step::none;
    proto::Round round;
    Callback on_result;  // Null while the client has no round running.
    bool is_canceled = false;
    proto::RoundResult result;
    std::optional<Result<proto::RoundResult>> report;
    std::optional<Error> error;  // It ended the transaction.

    std::optional<Duration> timeout = kv::transaction_timeout;
    TimePoint timer = TimePoint::max();
    TimePoint idle_deadline = TimePoint::max();

    std::optional<SnapshotReader> reader;
    bool has_read = false;        // The client has the result of a read.
    bool is_speculating = false;  // Its reads have no locks yet.
    ReadRecord record;
    WritePredictor::Reads reads;
  };

  TimePoint get_time() const { return gateway_.environment_.get_time(); }
  TimePoint get_deadline() const {
    return state_->timeout && !state_->error ? start_time_ + *state_->timeout : TimePoint::max();
  }

  void dispatch_round() {
    State& state = *state_;
    if (get_time() >= get_deadline()) return expire();
    if (state.error) return report_later(*state.error);
    const proto::Round& round = state.round;
    if (std::exchange(state.is_canceled, false)) {
      return report_later(make_part_errors(round, make_canceled_error()));
    }
    if (mode_ == Mode::locking) return forward_round();
    if (!round.has_read_options()) return begin_writing();
    state.reads.add_round(round);
    if (round.commit()) gateway_.predictor_.record_read_only_commit(state.reads);
    if (mode_ == Mode::snapshot) return read_snapshot();
    // Another attempt would have another id, which the client may already know.
    if (round.record_outcome() || !has_operations(round)) {
      if (round.record_outcome()) mode_ = Mode::locking;
      return forward_round();
    }
    mode_ == Mode::undecided ? begin_reading() : read_provisionally();
  }

  bool may_write_later() const {
    const proto::ReadOptions& options = state_->round.read_options();
    return !state_->round.commit() && !options.is_read_only() && !options.is_whole_transaction();
  }
  bool expects_write() const {
    return may_write_later() && gateway_.predictor_.precedes_write(state_->round);
  }

  void begin_reading() {
    State& state = *state_;
    const proto::ReadOptions& options = state.round.read_options();
    if (may_write_later() && gateway_.predictor_.take_expected_retry(state.reads)) {
      mode_ = Mode::locking;
      state.round.clear_may_speculate();
      return forward_round();
    }
    if (options.max_staleness_us() != 0 && allows_staleness_ && !expects_write()) {
      state.step = Step::reading;
      return start_reader().choose_stale_timestamp(state.round,
                                                   Duration(options.max_staleness_us()),
                                                   [this](std::optional<Failure> failure) {
                                                     if (failure)
                                                       return fail(std::move(failure->error));
                                                     if (get_timestamp() == 0)
                                                       return begin_current_read();
                                                     mode_ = Mode::snapshot;
                                                     read_snapshot();
                                                   });
    }
    if (options.is_deferrable() && !state.round.commit()) return switch_to_snapshot();
    if (!state.round.commit() && !options.is_whole_transaction()) return read_provisionally();
    if (needs_all_clocks_) return switch_to_snapshot();
    mode_ = Mode::snapshot;
    start_reader();
    read_snapshot();
  }

  void begin_current_read() {
    allows_staleness_ = false;
    mode_ = Mode::undecided;
    begin_reading();
  }

  SnapshotReader& start_reader() {
    gateway_.readers_.emplace(state_->handle, this);
    return state_->reader.emplace(gateway_.client_, gateway_.service_.get_home_site(),
                                  gateway_.service_.get_site_count());
  }

  void run_attempt(proto::Round round, std::function<void(proto::RoundResult)> on_success) {
    state_->step = Step::running_attempt;
    attempt_->run_round(std::move(round), [this, on_success = std::move(on_success)](
                                              Result<proto::RoundResult> result) {
      // After expire(), only a commit stands.
      const bool is_final = !result.has_value() ? result.error().code != error_code::query_canceled
                                                : is_committing_ && !has_error(*result);
      if (state_->error && !is_final) return fail(*state_->error);
      result.has_value() ? on_success(std::move(*result)) : fail(std::move(result.error()));
    });
  }

  void forward_round() {
    is_committing_ = state_->round.commit();
    run_attempt(std::move(state_->round),
                [this](proto::RoundResult result) { report_result(std::move(result)); });
  }

  // Reads under locks, unless a site finds the read large or would have to wait.
  void read_provisionally() {
    State& state = *state_;
    const bool may_switch = !expects_write();
    const bool is_old = get_time() - start_time_ >
                        (state.has_read ? max_read_lock_time : kv::transaction_timeout / 2);
    if (may_switch && (is_old || scans_several_sites(state.round))) return switch_to_snapshot();
    mode_ = Mode::provisional;
    proto::Round round = state.round;
    round.set_commit(false);
    // A transaction that only reads must not fail a validation.
    if (may_switch) round.clear_may_speculate();
    if (may_switch) {
      round.set_has_savepoint(true);  // So that the earlier locks outlast a site's refusal.
      for (proto::Part& part : *round.mutable_parts()) part.set_may_decline(true);
    }
    run_attempt(std::move(round), [this, may_switch](proto::RoundResult result) {
      state_->is_speculating = result.is_speculative();
      if (std::ranges::any_of(result.parts(), [](const proto::PartResult& part) {
            return part.error().code() == declined_read_code;
          })) {
        return switch_to_snapshot();
      }
      state_->idle_deadline =
          get_time() + (may_switch ? max_idle_lock_time : max_idle_lock_time_before_write);
      state_->result = std::move(result);
      finish_read();
    });
  }

  // The locks keep the earlier reads true until the timestamp, which must be within their leases.
  void switch_to_snapshot() {
    State& state = *state_;
    if (std::exchange(state.is_speculating, false)) return lock_before_switch();
    if (!state.has_read && mode_ == Mode::provisional) replace_attempt();
    state.step = Step::collecting_clocks;
    start_reader().collect_clocks([this](std::optional<Failure> failure) {
      if (failure) return fail(std::move(failure->error));
      if (!state_->has_read) return finish_switch();
      state_->step = Step::releasing_locks;
      proto::Round release;
      release.set_commit(true);
      release.set_min_timestamp(get_timestamp());
      attempt_->run_round(std::move(release), [this](Result<proto::RoundResult> result) {
        if (!result.has_value()) return fail(make_release_error(std::move(result.error())));
        replace_attempt();
        finish_switch();
      });
    });
  }

  // A round that does not speculate validates the earlier ones, and takes their locks.
  void lock_before_switch() {
    state_->step = Step::validating;
    attempt_->run_round({}, [this](Result<proto::RoundResult> result) {
      if (!result.has_value()) return fail(std::move(result.error()));
      state_->step = Step::none;
      state_->on_result && !state_->round.has_read_options() ? dispatch_round()
                                                             : switch_to_snapshot();
    });
  }

  // The release writes nothing, so an unknown outcome is as retryable as an abort.
  static Error make_release_error(Error error) {
    if (error.is_retryable()) return error;
    return {error_code::serialization_failure, "the transaction could not release its locks"};
  }

  void finish_switch() {
    mode_ = Mode::snapshot;
    state_->step = Step::none;
    if (state_->on_result) dispatch_round();
  }

  void replace_attempt() {
    std::unique_ptr<kv::Transaction> next = begin_attempt_();
    next->inherit_deadline(*attempt_);
    attempt_ = std::move(next);
  }

  void read_snapshot() {
    State& state = *state_;
    if (!has_operations(state.round)) {
      if (state.round.record_outcome()) return forward_round();
      proto::RoundResult result;
      for (int index = 0; index < state.round.parts_size(); ++index) result.add_parts();
      return report_later(std::move(result));
    }
    state.step = Step::reading;
    state.reader->run_round(state.round, state.result, [this](std::optional<Failure> failure) {
      State& current = *state_;
      if (!failure) return finish_read();
      if (!failure->needs_new_timestamp) return fail(std::move(failure->error));
      if (!current.has_read && allows_staleness_) return begin_current_read();
      if (!current.round.read_options().is_whole_transaction()) return fail(failure->error);
      failure->error.code = error_code::stale_catalog;  // The session repeats the statement.
      failure->error.hint = "Run the statement in a transaction block.";
      fail(std::move(failure->error));
    });
  }

  void finish_read() {
    State& state = *state_;
    const bool has_failed = has_error(state.result);
    if (has_failed && !state.round.has_savepoint()) {
      end_transaction(Error(error_code::serialization_failure, "the transaction was aborted"));
    } else if (state.round.commit() && (mode_ != Mode::snapshot || state.round.record_outcome())) {
      proto::Round commit;
      commit.set_commit(true);
      commit.set_record_outcome(state.round.record_outcome());
      is_committing_ = true;
      return run_attempt(std::move(commit), [this](const proto::RoundResult&) {
        report_result(std::move(state_->result));
      });
    } else {
      state.has_read = true;
      if (may_write_later()) {
        state.record.add_round(std::move(state.round), state.result);
      } else {
        state.record.mark_incomplete();
      }
    }
    report_result(std::move(state.result));
  }

  void begin_writing() {
    State& state = *state_;
    gateway_.predictor_.record_write(state.reads);
    const bool must_validate =
        std::exchange(mode_, Mode::locking) == Mode::snapshot && state.has_read;
    drop_reader();
    if (!must_validate) return forward_round();
    gateway_.predictor_.expect_retry(state.reads);
    if (!state.record.is_complete()) return fail_later(make_changed_rows_error());
    proto::Round validation = state.record.make_round();
    validation.set_lock_timeout_us(state.round.lock_timeout_us());
    run_attempt(std::move(validation), [this](proto::RoundResult result) {
      if (!state_->record.has_same_results(result)) return fail(make_changed_rows_error());
      gateway_.predictor_.take_expected_retry(state_->reads);
      state_->record = {};
      state_->step = Step::none;
      dispatch_round();
    });
    state.step = Step::validating;
  }

  void drop_reader() {
    state_->reader.reset();
    gateway_.readers_.erase(state_->handle);
  }

  void expire() {
    State& state = *state_;
    Error error = make_deadline_error(*state.timeout);
    if (state.step != Step::running_attempt) return fail_later(std::move(error));
    state.error = std::move(error);
    attempt_->cancel();  // Its commit may be on the way.
  }

  void end_transaction(Error error) {
    state_->error = std::move(error);
    state_->idle_deadline = TimePoint::max();
    state_->step = Step::none;
    drop_reader();
    replace_attempt();
  }

  // fail() and report_result() may destroy this object, and must not run inside a client's call.
  void fail(Error error) {
    end_transaction(std::move(error));
    if (state_->on_result) report_result(*state_->error);
  }
  void fail_later(Error error) {
    end_transaction(std::move(error));
    if (state_->on_result) report_later(*state_->error);
  }

  void report_later(Result<proto::RoundResult> result) {
    state_->step = Step::reporting;
    state_->report = std::move(result);
    update_timer();
  }
  void report_result(Result<proto::RoundResult> result) {
    state_->step = Step::none;
    update_timer();
    std::exchange(state_->on_result, nullptr)(std::move(result));
  }

  void update_timer() {
    State& state = *state_;
    // An attempt enforces the default timeout itself.
    const bool has_own_deadline = mode_ != Mode::locking || state.timeout < kv::transaction_timeout;
    const TimePoint time =
        state.step == Step::reporting
            ? TimePoint{}
            : std::min(state.idle_deadline, has_own_deadline ? get_deadline() : TimePoint::max());
    if (time == state.timer) return;
    gateway_.timers_.erase({std::exchange(state.timer, time), state.handle});
    if (time != TimePoint::max()) gateway_.timers_.emplace(std::pair(time, state.handle), this);
  }

  SnapshotGateway& gateway_;
  const AttemptFactory begin_attempt_;
  std::unique_ptr<kv::Transaction> attempt_;  // Never null. It has sent nothing while not needed.
  TimePoint start_time_;
  Mode mode_ = Mode::undecided;
  bool is_committing_ = false;
  // These tell a repeated statement why its last timestamp may have failed.
  bool needs_all_clocks_ = false;
  bool allows_staleness_ = true;
  std::unique_ptr<State> state_;
};

std::unique_ptr<kv::Transaction> SnapshotGateway::begin_transaction(AttemptFactory begin_attempt) {
  return std::make_unique<Transaction>(*this, std::move(begin_attempt));
}

void SnapshotGateway::run_timers() {
  const TimePoint now = environment_.get_time();
  if (!readers_.empty() && now >= next_sweep_time_) {
    next_sweep_time_ = now + sweep_interval;
    send_held_timestamps(now);
    client_.sweep_timeouts();
  }
  while (!timers_.empty() && timers_.begin()->first.first <= now) {
    timers_.extract(timers_.begin()).mapped()->run_timer();
  }
}

TimePoint SnapshotGateway::get_next_deadline() const {
  return std::min(readers_.empty() ? TimePoint::max() : next_sweep_time_,
                  timers_.empty() ? TimePoint::max() : timers_.begin()->first.first);
}

// Names the transactions that were already running at the last call.
void SnapshotGateway::send_held_timestamps(TimePoint now) {
  if (now < next_hold_time_) return;
  next_hold_time_ = now + hold_interval;
  proto::SnapshotRequest request;
  for (const auto& [handle, transaction] : readers_) {
    if (handle >= first_new_handle_) break;
    if (transaction->get_timestamp() != 0)
      request.add_held_timestamps(transaction->get_timestamp());
  }
  first_new_handle_ = next_handle_;
  if (!request.held_timestamps().empty()) environment_.send_snapshot_request(std::move(request));
}

}  // namespace interlock::txn
