#pragma once

#include <string>
#include <vector>

#include "simulation/sql_client.h"
#include "simulation/workload.h"

namespace interlock::simulation {

// A transaction whose id its client knows.
struct KnownTransaction {
  TransactionNumber number;
  std::string id;
};

// True if `response` reports an abort that the client should retry.
bool is_retryable_abort(const Response& response);
// True if `response` leaves the outcome of a commit unknown.
bool is_unknown_outcome(const Response& response);

// Runs the workload's transactions in every client style, and checks each answer's timing and
// error code. Throws Violation.
class TransactionClient {
 public:
  TransactionClient(Context& context, const Scenario& scenario, Cluster& cluster,
                    Workload& workload, SiteId site, std::string name);

  // Starts random transactions until `end_time`.
  Task<> run_transactions(TimePoint end_time);
  // Writes or reads the audited row until `end_time`.
  Task<> run_audit(TimePoint end_time, bool is_writer);
  // Until `end_time`, reads what other transactions write, during their commits and just after.
  Task<> run_probes(TimePoint end_time);
  // Asks pg_xact_status() about the transactions that are left, until each answer is definite.
  Task<> resolve_outcomes();
  // Reads everything in one transaction, repeating it until it commits.
  Task<> read_final_state();

 private:
  enum class Ending { commit, implicit_commit, rollback, disconnect };

  Task<> run_random_transaction();
  // Sometimes lets transaction `number` read a stale snapshot.
  void allow_staleness(TransactionNumber number, std::vector<Step>& steps);
  // `split_probability` is the chance that a statement starts another batch.
  Task<> run_transaction(TransactionNumber number, std::vector<Step> steps,
                         double split_probability, Ending ending);
  // Sometimes cancels the next batch, or closes the connection during it.
  void schedule_interruption();
  void check_answer(TransactionNumber number, const Response& response, TimePoint start_time,
                    bool has_commit) const;
  // Returns true if the answer was definite.
  Task<bool> query_status(KnownTransaction transaction);

  Context& context_;
  const Scenario& scenario_;
  Cluster& cluster_;
  Workload& workload_;
  SqlClient client_;
  SqlClient status_client_;  // At any site.
  TimePoint end_time_;
  std::uint64_t batch_count_ = 0;
  bool has_interrupted_ = false;
  std::vector<KnownTransaction> unsettled_;
};

}  // namespace interlock::simulation
