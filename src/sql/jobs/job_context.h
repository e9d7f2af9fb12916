#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/cluster_version.h"
#include "base/time.h"
#include "kv/key_range.h"
#include "sql/plan/statement.h"
#include "sql/plan/statement_context.h"

namespace interlock::sql {

using RoundResults = std::vector<Result<OperationResults>>;  // One for each transaction.

// A transaction of several rounds. Destroying it aborts it. Its tasks throw Error.
class JobTransaction : public StatementContext {
 public:
  // Runs `text`, which returns few rows, without privilege checks. It cannot call a session
  // function.
  virtual Task<StatementResult> run_query(std::string text,
                                          std::shared_ptr<const Catalog> catalog) = 0;
  virtual Task<> commit_writes() = 0;
  // Gives it the rank of a schema change. Call it before the first round.
  virtual void raise_priority() = 0;
  // Makes it read a snapshot, without locks. It then runs one query, and needs no commit. Call it
  // before the first round.
  virtual void use_snapshot() = 0;
  // Makes it fail with make_round_limit_error() once it has taken over `round_count` rounds, and
  // over a second.
  virtual void limit_rounds(std::optional<std::size_t> round_count) = 0;

  Task<proto::OperationResult> run_operation(SiteId site, proto::Operation operation);
};

// What a job needs, from a client's session or from a site's leader.
class JobContext {
 public:
  virtual ~JobContext() = default;

  virtual SiteId get_home_site() const = 0;
  virtual SiteId get_founding_site_count() const = 0;
  // A step that depends on these must check the version of `catalog`.
  SiteMap get_site_map(const Catalog& catalog) const {
    return catalog.get_site_map(get_founding_site_count());
  }
  virtual ClusterVersion get_cluster_version() const = 0;
  virtual Environment& get_environment() = 0;
  // Returns the wall time as a timestamptz.
  std::int64_t read_clock() { return get_environment().clock(); }
  // Returns the last estimate, or 0 before the first, and refreshes it in the background.
  virtual double estimate_row_count(const Table& table) = 0;
  // Likewise, for the commits a second of all sites.
  virtual double estimate_commit_rate() { return 0; }
  // Sends `message` to whoever waits for the job: a client, or the log.
  virtual void report_progress(std::string message) = 0;

  // These throw Error (57014) if the client cancels its statement.
  // Runs each of `rounds` as a transaction of its own, concurrently.
  virtual Task<RoundResults> run_transactions(std::vector<SiteOperations> rounds) = 0;
  virtual Task<> sleep_for(Duration duration) = 0;
  // Delays clients' schema changes for as long as the result exists, so that a step can read the
  // catalog and change it. Returns null if it gets no lock. The step must check the version anyway.
  virtual Task<std::shared_ptr<void>> share_schema_lock() = 0;

  // These throw Error.
  Task<OperationResults> run_transaction(SiteOperations operations);
  Task<Catalog> read_home_catalog();
  // Returns the sites of the home site's catalog, without waiting for a change of it.
  Task<SiteMap> read_site_map();
  // Returns the rows of `range` at each of `sites`, in order. The sites are not read at one
  // instant, because a lock held across the WAN would abort clients' schema changes.
  Task<std::vector<std::vector<KeyValue>>> scan_each_site(SiteSet sites, kv::KeyRange range);
};

// The context of the jobs that a site's leader drives. Its transactions also run at a site that
// awaits its repair after a forced recovery.
class LeaderJobContext : public JobContext {
 public:
  // `environment` must outlive the result.
  virtual std::unique_ptr<JobTransaction> begin_transaction_in(Environment& environment) = 0;
  std::unique_ptr<JobTransaction> begin_transaction() {
    return begin_transaction_in(get_environment());
  }
  // Unlike read_clock(), it can measure a lease: nothing steps it.
  virtual TimePoint get_time() const = 0;
  virtual std::string get_administrator_name() const = 0;  // Of the bootstrap role.
  // Throws Error.
  virtual Task<proto::TextTable> call_site(proto::SiteCall call) = 0;
  virtual void log_event(std::string_view message) = 0;
  void report_progress(std::string message) final { log_event(message); }
  Task<std::shared_ptr<void>> share_schema_lock() final;
};

// True if the same transaction may succeed later. That includes an unknown outcome.
bool is_transient_failure(const Error& error);
// Returns the delay before the next attempt, after `failure_count` failures in a row.
Duration get_job_backoff(std::uint32_t failure_count);
// Returns the error of a statement that gives up after transient failures, of which `last_failure`
// is the latest.
Error make_stalled_job_error(const Error& last_failure);

}  // namespace interlock::sql
