#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "base/error.h"
#include "base/time.h"
#include "kv/round_trips.h"
#include "sql/session/statement_statistics.h"

namespace interlock::proto {
class RoundResult;
class SessionRow;
}  // namespace interlock::proto

namespace interlock::sql {

class CachedStatement;
class Session;
struct StatementResult;

// What a session is doing, for pg_stat_activity, pg_stat_statements and the slow-statement log.
//
// Every statement pays for this, so it only copies text and adds to counters of its own thread, and
// reads the clock once for each batch and result. All else waits until somebody asks.
class SessionActivity {
 public:
  // One execution of a statement.
  struct Call {
    std::shared_ptr<StatementTotals> totals;  // Null for none.
    WallTime start_time;
  };

  explicit SessionActivity(Session& session);

  WallTime get_start_time() const { return start_time_; }
  void begin_batch();
  void end_batch() { is_active_ = false; }
  // The statements of one batch run together, so they are shown together.
  void add_query_text(std::string_view text);
  Call begin_call(CachedStatement& statement);
  // For a part of the result that does not end the call.
  static void add_result(const Call& call, const StatementResult& result);
  // These do nothing for an empty `call`.
  void finish_call(const Call& call, const StatementResult& result);
  void fail_call(const Call& call, const Error& error);
  // Its lock waits count for the next call that ends.
  void record_round(const proto::RoundResult& result);
  std::uint64_t get_query_id() const { return query_id_; }  // Of the latest call.
  void record_commit() { retry_count_ = 0; }

  // Fills all but the client's address.
  void describe_session(proto::SessionRow& row) const;

 private:
  void record_call(const Call& call, std::string_view outcome);
  void detect_end_of_retries(const CachedStatement& statement);

  Session& session_;
  bool is_active_ = false;
  bool has_batch_text_ = false;
  WallTime event_time_;  // Of the latest batch or result.
  WallTime start_time_ = event_time_;
  WallTime transaction_time_;
  WallTime query_time_;
  std::uint64_t query_id_ = 0;
  std::string query_;
  std::uint64_t lock_wait_count_ = 0;
  Duration lock_wait_duration_{};
  kv::RoundTripCounts counted_round_trips_;  // The scheduler's, when the last call ended.

  // As in proto::SessionRow.
  std::uint32_t retry_count_ = 0;
  WallTime first_attempt_time_;
  std::string aborted_query_;
  // Of the latest transaction that had a statement other than BEGIN, SET and the like.
  std::optional<std::uint64_t> attempt_number_;  // TransactionState::get_number().
  std::uint64_t first_query_id_ = 0;
  bool is_attempt_aborted_ = false;
};

}  // namespace interlock::sql
