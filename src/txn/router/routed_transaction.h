#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>

#include "base/task.h"
#include "kv/transaction_service.h"
#include "txn/router/current_rounds.h"
#include "txn/router/router.h"
#include "txn/router/snapshot_reader.h"

namespace interlock::txn {

// Decides where each round of one transaction runs; see docs/speculation.md and docs/snapshots.md.
//
//   starting --> reading --> snapshot        Any mode leads to `writing` with the first write, and
//       `------------------->'               to `ended` with an error.
//
// A snapshot belongs to SnapshotReader. In the other modes CurrentRounds runs the round, at this
// node if it can and otherwise under locks. One coroutine at a time does the work: that of the
// client's round, or an idle reader's switch to a snapshot.
class RoutedTransaction final : public kv::Transaction {
 public:
  using Callback = std::function<void(Result<proto::RoundResult>)>;

  RoutedTransaction(Router& router, std::uint32_t session_id);
  ~RoutedTransaction() override;

  void run_round(kv::Round round, Callback on_result) override;
  proto::RoundResult* try_inline_round(kv::Round& round) override;
  void inherit_deadline(const kv::Transaction& earlier) override;
  void cancel() override;
  bool has_tentative_timestamp() const override { return reader_ && reader_->is_tentative(); }
  bool has_fixed_snapshot() const override {
    return mode_ == Mode::snapshot && !has_tentative_timestamp();
  }
  void exempt_next_read() override { is_read_exempt_ = true; }
  void set_catalog_listener(std::function<void()> listener) override {
    current_.set_catalog_listener(std::move(listener));
  }
  void accept_catalog(std::uint64_t version) override { current_.accept_catalog(version); }
  bool has_failed_validation() const override { return current_.has_failed_validation(); }
  kv::RoundTripCounts take_round_trips() override { return std::exchange(round_trips_, {}); }
  TransactionId get_id() const override { return current_.get_id(); }

 private:
  enum class Mode {
    starting,  // It has run no operation.
    reading,   // It has only read, and gives up its locks if they could hold up a writer.
    snapshot,  // It has only read, and holds no locks.
    writing,   // It has written or is about to, so it keeps its locks until it ends.
    ended,
  };
  enum class Activity {
    idle,
    collecting_clocks,  // For an idle reader's switch, which a write can still call off.
    switching,          // The rest of that switch. A client's round waits for it.
    running_round,
    delivering,  // The timer passes `result_` to the client.
  };

  TimePoint get_time() const { return router_.environment.get_time(); }
  TimePoint get_deadline() const;
  bool may_write_later() const;
  bool expects_write() const;

  bool is_exempt_search(const kv::Round& round) const;
  proto::RoundResult* try_inline_search(const kv::Round& round);
  void wait_for_admission(kv::Round round, Callback on_result);
  void start_round();
  Task<> run_client_round();
  void classify_round();
  Task<proto::RoundResult> route_round();
  Task<> choose_read_mode();
  Task<proto::RoundResult> run_read();
  Task<proto::RoundResult> run_exempt_read();
  Task<bool> read_under_locks(proto::RoundResult& result);
  Task<> switch_to_snapshot();
  Task<> switch_idle_reader();
  void record_fingerprints();
  // `first_index` is that of the round's first operation among those of the transaction.
  void prevent_starvation(std::size_t first_index);
  void begin_writing();

  void handle_timer();
  void update_timer();
  void deliver_later(Result<proto::RoundResult> result);
  void end_transaction(Error error);
  void abort_transaction(Error error);

  Router& router_;
  const std::uint32_t session_id_;
  GatewayAdmission::Ticket ticket_{router_.environment.get_admission(), session_id_};
  TimePoint start_time_;
  std::optional<Duration> timeout_ = kv::transaction_timeout;
  Mode mode_ = Mode::starting;
  Activity activity_ = Activity::idle;
  std::optional<Error> error_;  // It has ended the transaction, or will unless that commits first.
  kv::RoundTripCounts round_trips_;

  CurrentRounds current_;
  std::unique_ptr<SnapshotReader> reader_;
  bool has_read_ = false;  // The client has the result of a read.
  bool is_read_exempt_ = false;
  bool is_search_long_ = false;  // try_inline_search() has exceeded its budget.
  // These tell a repeated statement why its last timestamp may have failed.
  bool needs_all_clocks_ = false;
  bool allows_staleness_ = true;

  std::optional<Fingerprint> first_operation_;
  Fingerprints reads_;  // Before its first write, one for each program.

  // Of the client's round.
  kv::Round round_;
  Fingerprints fingerprints_;
  bool is_round_classified_ = false;  // By a try_inline_round() that has failed.
  Callback on_result_;                // Null while the client has none running.
  std::optional<Result<proto::RoundResult>> result_;

  TimePoint idle_deadline_ = TimePoint::max();
  Router::Timer timer_{router_, [this] { handle_timer(); }};
  Task<> switch_task_;  // Last, because they refer to the other members.
  Task<> round_task_;
};

}  // namespace interlock::txn
