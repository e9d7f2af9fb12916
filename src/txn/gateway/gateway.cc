#include "txn/gateway/gateway.h"

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>

#include <algorithm>
#include <optional>
#include <utility>

#include "base/check.h"
#include "base/random.h"
#include "kv/error_conversion.h"
#include "kv/site_calls.h"
#include "txn/errors.h"
#include "txn/protocol.h"
#include "txn/router/routed_transaction.h"

namespace interlock::txn {
namespace {

// After this, a commit whose outcome is not known is reported as 40003.
constexpr Duration outcome_timeout = 28500ms;
constexpr Duration resend_interval = 100ms;
constexpr Duration call_timeout = 4500ms;

class GatewayImpl final : public Gateway, private RouterEnvironment {
 public:
  GatewayImpl(const GatewayOptions& options, GatewayEnvironment& environment)
      : options_(options), environment_(environment) {
    address_.set_node(options.address.node);
    address_.set_index(options.gateway_index);
    address_.set_incarnation(static_cast<std::uint32_t>(Random(options.seed).draw_bits()));
  }

  std::unique_ptr<kv::Transaction> begin_transaction(std::uint32_t session_id) override {
    return std::make_unique<RoutedTransaction>(router_, session_id);
  }

  void call_site(proto::SiteCall call,
                 std::function<void(Result<proto::TextTable>)> on_result) override {
    const std::uint64_t call_id = next_handle_++;
    PendingCall& pending = calls_[call_id];
    pending.request.set_call_id(call_id);
    *pending.request.mutable_call() = std::move(call);
    pending.on_result = std::move(on_result);
    pending.deadline = environment_.get_time() + call_timeout;
    send_call(pending);
  }

  Task<std::optional<std::uint64_t>> confirm_catalog_version(Duration timeout) override {
    position_error_.reset();
    // An isolated node gives its leader a short time to answer, so the result is never immediate.
    const LocalCopies::Position position =
        co_await router_.confirm_position(is_isolated_ ? Router::max_local_wait : timeout);
    if (position && position->has_catalog_version()) co_return position->catalog_version();
    if (position) co_return std::nullopt;
    if (position_error_) throw Error(*position_error_);
    if (is_isolated_) throw make_isolation_error();
    throw make_silent_leader_error(timeout);
  }

  std::optional<std::string> peek_mirrored_row(SiteId site, std::string_view key) override {
    return router_.peek_mirrored_row(site, key);
  }
  std::vector<kv::KeySpaceRoundTrips> list_round_trips() const override {
    return router_.round_trip_log.list_round_trips(*router_.mirrors.get_mirrored_key_spaces());
  }
  void reset_round_trips() override { router_.round_trip_log.clear(); }

  SiteId get_home_site() const override { return options_.address.site; }
  SiteSet get_connected_sites() const override { return options_.mirrors->get_sites(); }
  SiteId get_founding_site_count() const override { return options_.founding_site_count; }
  ClusterVersion get_cluster_version() const override { return cluster_version_; }

  void receive_reply(proto::GatewayReply reply) override {
    if (reply.incarnation() != address_.incarnation()) return;
    cluster_version_ = std::max(cluster_version_, decode_cluster_version(reply.cluster_version()));
    switch (reply.body_case()) {
      case proto::GatewayReply::kRound:
        return receive_round_reply(*reply.mutable_round());
      case proto::GatewayReply::kStatus:
        return receive_status(reply.status());
      case proto::GatewayReply::kFirstId:
        return receive_id_block(TransactionId{reply.first_id()});
      case proto::GatewayReply::kLeaderTerm:
        return observe_term(reply.leader_term());
      case proto::GatewayReply::kCall:
        return receive_call_reply(*reply.mutable_call());
      case proto::GatewayReply::kSnapshot:
        return router_.snapshot_client.receive_reply(std::move(*reply.mutable_snapshot()));
      case proto::GatewayReply::kPosition:
        return router_.receive_position(std::move(*reply.mutable_position()));
      case proto::GatewayReply::kPositionError:
        position_error_ = kv::decode_error(reply.position_error());
        return router_.fail_position_requests();
      case proto::GatewayReply::kQueueDelayUs:
        return admission_.record_leader_delay(Duration(reply.queue_delay_us()), get_time());
      case proto::GatewayReply::BODY_NOT_SET:
        return;
    }
  }

  void set_isolated(bool is_isolated) override {
    if (std::exchange(is_isolated_, is_isolated) == is_isolated) return;
    next_sweep_time_ = {};
    if (is_isolated) isolation_timer_.set_time({});
  }

  void run_timers() override {
    const TimePoint now = environment_.get_time();
    if (now >= next_sweep_time_) sweep_timeouts(now);
    // Callbacks run only here and in receive_reply(), and may destroy any attempt.
    while (!wakeups_.empty() && wakeups_.begin()->first <= now) {
      const Handle handle = wakeups_.begin()->second;
      wakeups_.erase(wakeups_.begin());
      const auto found = attempts_.find(handle);
      if (found != attempts_.end()) resume_attempt(*found->second);
    }
    admission_.run_timers(now);
    router_.run_timers();
  }

  TimePoint get_next_deadline() const override {
    const bool is_idle = attempts_.empty() && calls_.empty() && abandon_times_.empty() &&
                         uncoordinated_commit_count_ == 0 && !has_admission_news();
    const TimePoint sweep_time =
        std::min({is_idle ? TimePoint::max() : next_sweep_time_, router_.get_next_deadline(),
                  admission_.get_next_deadline()});
    return wakeups_.empty() ? sweep_time : std::min(sweep_time, wakeups_.begin()->first);
  }

 private:
  using Handle = std::uint64_t;

  enum class Phase {
    idle,       // No round is outstanding.
    unsent,     // The first round waits for an id.
    sent,       // The round waits for its reply.
    resolving,  // The commit round waits for its outcome, after `error` ended the wait for a reply.
    failing,    // `error` is about to be reported.
    ended,
  };

  struct Attempt final : LockingAttempt {
    Attempt(GatewayImpl& owner, std::uint32_t session, TimePoint transaction_start_time)
        : gateway(owner),
          handle(owner.next_handle_++),
          start_time(transaction_start_time),
          session_id(session) {
      gateway.attempts_.emplace(handle, this);
    }
    ~Attempt() override {
      if (phase != Phase::ended && !error && !is_commit_sent) gateway.send_abandon(*this);
      gateway.attempts_.erase(handle);
      if (id) gateway.attempts_by_id_.erase(*id);
    }

    void run_round(proto::RoundRequest request, bool has_new_operations,
                   std::function<void(proto::RoundReply)> callback) override {
      CHECK(phase == Phase::idle);
      round = std::move(request);
      on_reply = std::move(callback);
      needs_results = has_new_operations;
      is_interrupted = false;
      gateway.start_round(*this);
    }
    void cancel() override {
      if (phase != Phase::idle) gateway.abort_attempt(*this, make_canceled_error());
    }
    void interrupt() override {
      is_interrupted = true;
      if (phase == Phase::sent) gateway.send_probe(*this);
    }
    void set_catalog_listener(std::function<void()> listener) override {
      catalog_listener = std::move(listener);
    }
    void accept_catalog(std::uint64_t version) override {
      accepted_catalog_version = version;
      if (phase == Phase::sent) gateway.send_probe(*this);
    }
    void expect_retry() override { expects_retry = true; }
    TransactionId get_id() const override { return id.value_or(TransactionId{}); }

    GatewayImpl& gateway;
    const Handle handle;
    const TimePoint start_time;
    const std::uint32_t session_id;
    std::optional<TransactionId> id;
    Phase phase = Phase::idle;
    std::uint32_t round_number = 0;
    bool is_commit_sent = false;
    bool expects_retry = false;
    bool needs_results = false;   // Of the outstanding round.
    bool is_interrupted = false;  // The outstanding round was canceled.
    proto::RoundRequest round;    // Until it is sent.
    std::function<void(proto::RoundReply)> on_reply;
    std::function<void()> catalog_listener;
    std::optional<std::uint64_t> accepted_catalog_version;
    std::optional<Error> error;
    TimePoint next_probe_time;
    TimePoint progress_deadline;
  };

  struct PendingCall {
    proto::CallRequest request;
    std::function<void(Result<proto::TextTable>)> on_result;
    TimePoint deadline;
    TimePoint resend_time;
  };

  TimePoint get_time() const override { return environment_.get_time(); }

  void send_snapshot_request(proto::SnapshotRequest body) override {
    proto::GatewayRequest request = make_request();
    *request.mutable_snapshot() = std::move(body);
    environment_.send_request(std::move(request));
  }

  std::unique_ptr<LockingAttempt> begin_attempt(std::uint32_t session_id,
                                                TimePoint start_time) override {
    return std::make_unique<Attempt>(*this, session_id, start_time);
  }

  GatewayAdmission& get_admission() override { return admission_; }
  bool has_admission_news() const { return admission_.has_activity() || has_reported_waiters_; }

  void record_uncoordinated_commit() override { ++uncoordinated_commit_count_; }

  void request_position(std::uint64_t request_number) override {
    proto::GatewayRequest request = make_request();
    request.set_position_request_number(request_number);
    environment_.send_request(std::move(request));
  }

  void run_in_background(std::function<void()> work, std::function<void()> on_done) override {
    environment_.run_in_background(std::move(work), std::move(on_done));
  }
  void post_task(std::function<void()> task) override { environment_.post_task(std::move(task)); }

  proto::GatewayRequest make_request() const {
    proto::GatewayRequest request;
    *request.mutable_gateway() = address_;
    request.set_cluster_version(to_integer(cluster_version_));
    return request;
  }

  Error make_isolation_error() const {
    return make_site_error(get_home_site(), "has a leader that this node cannot reach");
  }

  Error make_silent_leader_error(Duration timeout) const {
    return {error_code::serialization_failure,
            fmt::format("the leader of site {} did not answer within {} ms", get_home_site(),
                        to_milliseconds(timeout))};
  }

  void start_round(Attempt& attempt) {
    if (environment_.get_time() >= attempt.start_time + kv::transaction_timeout) {
      abort_attempt(attempt, make_deadline_error());
    }
    if (is_isolated_) abort_attempt(attempt, make_isolation_error());
    if (attempt.error) return schedule_failure(attempt);
    if (attempt.id) return send_round(attempt);
    attempt.phase = Phase::unsent;
    send_first_round(attempt);
  }

  void send_first_round(Attempt& attempt) {
    const TimePoint now = environment_.get_time();
    if (remaining_id_count_ == 0 || now >= id_block_expiry_) {
      id_waiters_.insert(attempt.handle);
      return request_id_block(now);
    }
    attempt.id = TransactionId{to_integer(first_id_) + id_block_size - remaining_id_count_--};
    attempts_by_id_.emplace(*attempt.id, &attempt);
    send_round(attempt);
  }

  void send_round(Attempt& attempt) {
    const TimePoint now = environment_.get_time();
    attempt.phase = Phase::sent;
    attempt.is_commit_sent = attempt.round.commit();
    attempt.next_probe_time = now + (attempt.is_interrupted ? resend_interval : probe_delay);
    attempt.progress_deadline =
        now + progress_timeout + get_transfer_allowance(estimate_size(attempt.round));

    proto::GatewayRequest request = make_request();
    proto::RoundRequest& body = *request.mutable_round() = std::exchange(attempt.round, {});
    body.set_transaction_id(to_integer(*attempt.id));
    body.set_round_number(++attempt.round_number);
    body.set_remaining_us(
        std::max(attempt.start_time + kv::transaction_timeout - now, Duration{}).count());
    body.set_session_id(attempt.session_id);
    environment_.send_request(std::move(request));
  }

  void send_abandon(const Attempt& attempt) {
    if (!attempt.id) return;
    proto::GatewayRequest request = make_request();
    request.set_abandoned_id(to_integer(*attempt.id));
    request.set_expects_retry(attempt.expects_retry);
    environment_.send_request(std::move(request));
    abandon_times_.emplace(*attempt.id, environment_.get_time());
  }

  // If that request was lost, the locks would last until the deadline. This one is always answered.
  void resend_abandons(TimePoint now) {
    absl::erase_if(abandon_times_, [now](const auto& entry) {
      return now >= entry.second + kv::transaction_timeout;
    });
    if (now < next_abandon_resend_time_) return;
    next_abandon_resend_time_ = now + probe_interval;
    for (const auto& [id, time] : abandon_times_) {
      if (now < time + resend_interval) continue;
      proto::GatewayRequest request = make_request();
      request.mutable_status()->set_transaction_id(to_integer(id));
      request.mutable_status()->set_abort(true);
      environment_.send_request(std::move(request));
    }
  }

  void send_probe(Attempt& attempt) {
    const bool is_resolving = attempt.phase == Phase::resolving;
    attempt.next_probe_time =
        environment_.get_time() +
        (is_resolving || attempt.is_interrupted ? resend_interval : probe_interval);
    proto::GatewayRequest request = make_request();
    request.mutable_status()->set_transaction_id(to_integer(*attempt.id));
    request.mutable_status()->set_round_number(attempt.round_number);
    request.mutable_status()->set_abort(is_resolving);
    request.set_expects_retry(attempt.expects_retry);
    request.mutable_status()->set_interrupt(attempt.is_interrupted);
    if (attempt.accepted_catalog_version)
      request.mutable_status()->set_catalog_version(*attempt.accepted_catalog_version);
    environment_.send_request(std::move(request));
  }

  void send_call(PendingCall& pending) {
    pending.resend_time = environment_.get_time() + kv::site_call_resend_interval;
    proto::GatewayRequest request = make_request();
    *request.mutable_call() = pending.request;
    environment_.send_request(std::move(request));
  }

  void request_id_block(TimePoint now) {
    if (now < next_id_request_time_) return;
    next_id_request_time_ = now + resend_interval;
    proto::GatewayRequest request = make_request();
    request.mutable_id_block();
    environment_.send_request(std::move(request));
  }

  // Once the commit round is sent, `error` is reported only if a leader confirms the abort.
  void abort_attempt(Attempt& attempt, Error error) {
    if (attempt.error || attempt.phase == Phase::ended) return;
    attempt.error = std::move(error);
    if (attempt.is_commit_sent) {
      attempt.phase = Phase::resolving;
      return send_probe(attempt);
    }
    send_abandon(attempt);
    if (attempt.phase != Phase::idle) schedule_failure(attempt);
  }

  void schedule_failure(Attempt& attempt) {
    attempt.phase = Phase::failing;
    wakeups_.emplace(TimePoint{}, attempt.handle);
  }

  void resume_attempt(Attempt& attempt) {
    if (attempt.phase == Phase::failing) report_error(attempt);
  }

  void report_error(Attempt& attempt, proto::RoundReply reply = {}) {
    if (attempt.error->code == error_code::deadlock_detected || reply.differing_site() != 0)
      admission_.record_conflict();
    if (attempt.error->is_retryable()) admission_.expect_retry(attempt.session_id, get_time());
    *reply.mutable_error() = kv::encode_error(*attempt.error);
    complete_round(attempt, Phase::ended, std::move(reply));
  }

  static void complete_round(Attempt& attempt, Phase phase, proto::RoundReply reply) {
    attempt.phase = phase;
    std::exchange(attempt.on_reply, nullptr)(std::move(reply));
  }

  Attempt* find_attempt(std::uint64_t id) const {
    const auto found = attempts_by_id_.find(TransactionId{id});
    return found == attempts_by_id_.end() ? nullptr : found->second;
  }

  // The round has ended, but this node could not queue its results. An earlier error, such as a
  // timeout, must not be reported: it would deny the commit.
  void receive_discarded_round(const proto::RoundReply& reply) {
    Attempt* attempt = find_attempt(reply.transaction_id());
    if (attempt == nullptr || reply.round_number() != attempt->round_number ||
        (attempt->phase != Phase::sent && attempt->phase != Phase::resolving))
      return;
    if (!attempt->is_commit_sent) {
      return abort_attempt(
          *attempt, make_site_error(get_home_site(), "has no memory for the results at this node"));
    }
    attempt->error = kv::decode_error(reply.error());
    attempt->error->hint = fmt::format("Call pg_xact_status('{}').", to_integer(*attempt->id));
    report_error(*attempt);
  }

  void receive_round_reply(proto::RoundReply& reply) {
    if (reply.error().code() == error_code::statement_completion_unknown)
      return receive_discarded_round(reply);
    if (reply.has_error()) abandon_times_.erase(TransactionId{reply.transaction_id()});
    Attempt* attempt = find_attempt(reply.transaction_id());
    if (attempt == nullptr) return;
    const bool is_waiting = attempt->phase == Phase::sent || attempt->phase == Phase::resolving;
    if (reply.has_error()) {
      if (!attempt->error) attempt->error = kv::decode_error(reply.error());
      if (is_waiting) report_error(*attempt, std::move(reply));
    } else if (is_waiting && reply.round_number() == attempt->round_number) {
      // If a part's error has ended the attempt, abandoning it later does no harm.
      complete_round(*attempt, attempt->is_commit_sent ? Phase::ended : Phase::idle,
                     std::move(reply));
    }
  }

  // A commit with results is reported by its RoundReply, which this node's replica takes from the
  // log.
  void receive_status(const proto::StatusReply& reply) {
    if (reply.status() != proto::TRANSACTION_PENDING) {
      abandon_times_.erase(TransactionId{reply.transaction_id()});
    }
    Attempt* attempt = find_attempt(reply.transaction_id());
    if (attempt == nullptr) return;
    if (attempt->phase == Phase::resolving && reply.status() == proto::TRANSACTION_ABORTED) {
      report_error(*attempt);
    } else if (attempt->phase == Phase::resolving && !attempt->needs_results &&
               reply.status() == proto::TRANSACTION_COMMITTED) {
      complete_round(*attempt, Phase::ended, {});
    } else if (attempt->phase == Phase::resolving &&
               reply.status() == proto::TRANSACTION_COMMITTED &&
               get_takeover_epoch(get_home_term(*attempt->id)) < get_takeover_epoch(term_)) {
      // A commit that a successor has derived from its intent has no results.
      attempt->error = Error(
          error_code::statement_completion_unknown,
          fmt::format(
              "transaction {} has committed, but its results were lost in a takeover of site {}",
              to_integer(*attempt->id), get_home_site()));
      attempt->error->hint = fmt::format("Call pg_xact_status('{}').", to_integer(*attempt->id));
      report_error(*attempt);
    } else if (reply.status() == proto::TRANSACTION_PENDING) {
      attempt->progress_deadline =
          std::max(attempt->progress_deadline, environment_.get_time() + progress_timeout);
      if (reply.has_other_catalog() && attempt->phase == Phase::sent && attempt->catalog_listener) {
        const std::function<void()> listener =
            attempt->catalog_listener;  // It may end the attempt.
        listener();
      }
    }
  }

  void receive_id_block(TransactionId first_id) {
    observe_term(get_home_term(first_id));
    if (get_home_term(first_id) != term_ || first_id <= first_id_) return;
    first_id_ = first_id;
    remaining_id_count_ = id_block_size;
    id_block_expiry_ = environment_.get_time() + id_block_lifetime;
    next_id_request_time_ = {};
    for (const Handle handle : std::exchange(id_waiters_, {})) {
      const auto found = attempts_.find(handle);
      if (found != attempts_.end() && found->second->phase == Phase::unsent) {
        send_first_round(*found->second);
      }
    }
  }

  void observe_term(Term term) {
    if (term <= term_) return;
    term_ = term;
    router_.resend_requests();
    remaining_id_count_ = 0;
    next_id_request_time_ = {};
    next_sweep_time_ = {};
    for (const auto& [handle, attempt] : attempts_) {
      if (attempt->id) abort_attempt(*attempt, make_leader_change_error(get_home_site()));
    }
  }

  void receive_call_reply(proto::CallReply& reply) {
    auto pending = calls_.extract(reply.call_id());
    if (pending.empty()) return;
    if (reply.has_error()) return pending.mapped().on_result(kv::decode_error(reply.error()));
    pending.mapped().on_result(std::move(*reply.mutable_table()));
  }

  void sweep_timeouts(TimePoint now) {
    next_sweep_time_ = now + sweep_interval;
    if ((!attempts_by_id_.empty() || uncoordinated_commit_count_ > 0 || has_admission_news()) &&
        now >= next_heartbeat_time_) {
      next_heartbeat_time_ = now + heartbeat_interval;
      proto::GatewayRequest heartbeat = make_request();
      heartbeat.set_uncoordinated_commit_count(std::exchange(uncoordinated_commit_count_, 0));
      heartbeat.set_refusal_count(admission_.take_refusal_count());
      heartbeat.set_waiting_count(admission_.get_waiting_count());
      has_reported_waiters_ = heartbeat.waiting_count() > 0;
      environment_.send_request(std::move(heartbeat));
    }
    absl::erase_if(id_waiters_, [this](Handle handle) { return !attempts_.contains(handle); });
    if (!id_waiters_.empty()) request_id_block(now);
    resend_abandons(now);
    for (const auto& [handle, attempt] : attempts_) check_attempt_timers(*attempt, now);

    std::vector<PendingCall> expired_calls;
    for (auto call = calls_.begin(); call != calls_.end();) {
      if (now >= call->second.deadline) {
        expired_calls.push_back(std::move(call->second));
        call = calls_.erase(call);
        continue;
      }
      if (now >= call->second.resend_time) send_call(call->second);
      ++call;
    }
    for (const PendingCall& call : expired_calls) {
      call.on_result(Error(error_code::serialization_failure,
                           fmt::format("site {} did not answer within {} ms",
                                       call.request.call().site(), to_milliseconds(call_timeout))));
    }
  }

  void check_attempt_timers(Attempt& attempt, TimePoint now) {
    if (now >= attempt.start_time + kv::transaction_timeout) {
      abort_attempt(attempt, make_deadline_error());
    }
    if (is_isolated_) abort_attempt(attempt, make_isolation_error());
    if (attempt.phase == Phase::sent && now >= attempt.progress_deadline) {
      abort_attempt(attempt, make_silent_leader_error(progress_timeout));
    }
    if (attempt.phase == Phase::resolving &&
        (is_isolated_ || now >= attempt.start_time + outcome_timeout)) {
      attempt.error =
          Error(error_code::statement_completion_unknown,
                fmt::format("the outcome of transaction {} is unknown: this node cannot reach a "
                            "majority of site {}",
                            to_integer(*attempt.id), get_home_site()));
      attempt.error->hint =
          fmt::format("Call pg_xact_status('{}') later.", to_integer(*attempt.id));
      schedule_failure(attempt);
    }
    if ((attempt.phase == Phase::sent || attempt.phase == Phase::resolving) &&
        now >= attempt.next_probe_time) {
      send_probe(attempt);
    }
  }

  const GatewayOptions options_;
  GatewayEnvironment& environment_;
  proto::GatewayAddress address_;
  GatewayAdmission admission_{options_.address.site,
                              [this] { return environment_.get_queue_delay(); }};
  bool has_reported_waiters_ = false;
  Router router_{options_.address.site, *options_.mirrors, *options_.executor, *options_.history,
                 *this};
  Router::Timer isolation_timer_{router_, [this] { router_.fail_position_requests(); }};
  Term term_ = 0;
  ClusterVersion cluster_version_ = min_active_cluster_version;
  bool is_isolated_ = false;
  std::optional<Error> position_error_;  // For confirm_catalog_version().

  TransactionId first_id_{};
  std::uint64_t remaining_id_count_ = 0;
  TimePoint id_block_expiry_;
  TimePoint next_id_request_time_;
  absl::btree_set<Handle> id_waiters_;

  Handle next_handle_ = 1;
  absl::btree_map<Handle, Attempt*> attempts_;
  absl::flat_hash_map<TransactionId, Attempt*> attempts_by_id_;
  absl::btree_set<std::pair<TimePoint, Handle>> wakeups_;
  absl::btree_map<Handle, PendingCall> calls_;
  absl::btree_map<TransactionId, TimePoint> abandon_times_;  // Until the leader confirms the abort.
  TimePoint next_abandon_resend_time_;
  TimePoint next_sweep_time_;
  TimePoint next_heartbeat_time_;
  std::uint64_t uncoordinated_commit_count_ = 0;  // Since the last heartbeat.
};

}  // namespace

std::unique_ptr<Gateway> create_gateway(const GatewayOptions& options,
                                        GatewayEnvironment& environment) {
  return std::make_unique<GatewayImpl>(options, environment);
}

}  // namespace interlock::txn
