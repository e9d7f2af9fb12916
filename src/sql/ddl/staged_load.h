#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <list>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/future.h"
#include "sql/ddl/backfill.h"
#include "sql/execute/table_watch.h"
#include "sql/jobs/job_driver.h"
#include "sql/plan/staged_insert.h"

// The job that fills a staging table with the rows of a client's statement. docs/loads.md has the
// design. Cluster version 5.
namespace interlock::sql {

// Returns error 40001, which ends a load because of `reason`.
Error make_load_conflict_error(const Table& target, std::string_view reason);

// The job runs at the statement's gateway, beside the session, so it outlives a lost client.
//
// The statement awaits one task at a time, and may destroy it at any suspension. The tasks throw
// Error: the job's own, once it has failed. Not thread-safe.
class StagedLoad final : private Job {
 public:
  // `definition` needs only its description, user_name and step_row_count. `precedence` is for the
  // schema lock.
  StagedLoad(std::unique_ptr<LeaderJobContext> context, const SystemObjects& system_objects,
             StagedInsert insert, JobDefinition definition, proto::Precedence precedence);

  // Creates the staging table and the job, and drives that to its end. Throws nothing.
  static Task<> run_job(std::shared_ptr<StagedLoad> load);
  // Call it when the statement's transaction has ended. Unless that has published the rows, the job
  // rolls back because of `reason`.
  void end_load(Error reason);

  // The other methods require that this has succeeded. The sources are watched from then on.
  Task<> wait_for_start();
  // Returns once the chunk's transaction has started. `rows` have all columns of the target.
  Task<> add_chunk(RowPage rows);
  // Returns once all rows are staged, and their parents are checked and watched.
  Task<> complete_rows();
  // Runs `operations` on a snapshot of their own.
  Task<OperationResults> read_sources(SiteOperations operations);
  // Throws 40001 if a source has changed, which may have caused an error of the statement.
  Task<> check_sources();

  // Fails with 40001 unless the watched tables are unchanged, and keeps them so in the transaction
  // of `runner`, whose catalog is `catalog`.
  Task<> validate_watches(RoundRunner& runner, const Catalog& catalog);
  // It ends the job as succeeded, or fails with stale_catalog if that is rolling back.
  SiteOperation make_success_operation() const;
  // Makes every later task throw `error`, unless the load has failed already.
  void fail_load(Error error);
  const std::optional<Error>& get_error() const { return error_; }

  const StagedInsert& get_insert() const { return insert_; }
  const Table& get_staging_table() const { return staging_; }
  const Catalog& get_start_catalog() const { return *catalog_; }
  SiteMap get_site_map() const { return context_->get_site_map(*catalog_); }  // At the start.
  std::uint32_t get_chunk_row_count() const;
  std::uint64_t get_row_count() const { return row_count_; }
  std::uint64_t get_byte_count() const { return byte_count_; }

 private:
  Task<> run(JobSteps& steps) override;
  Task<> roll_back(JobSteps& steps) override;

  Task<> create_job();
  void prepare_insert();
  Task<> insert_chunk(std::uint64_t chunk_number, std::shared_ptr<const RowPage> rows);
  Task<> check_foreign_keys();
  Task<> check_parents(std::shared_ptr<const Catalog> catalog, ForeignKey key, SiteSpan chunk);

  Task<> start_watch(TableWatch& watch);
  SiteOperations make_watch_operations(WatchAction action, const TableWatch& watch) const;
  Task<bool> renew_watch(TableWatch watch);
  Task<> renew_watches();

  // Calls `attempt` again after each transient failure, until the load has stalled.
  Task<> retry_attempts(std::function<Task<>()> attempt);
  // Starts `attempt`, a transaction on `row_count` rows, once few enough others are running.
  Task<> start_chunk(std::size_t row_count, std::function<Task<>()> attempt);
  Task<> run_chunk(std::size_t row_count, std::function<Task<>()> attempt);
  Task<> wait_until(std::function<bool()> condition);
  void wake_statement();

  const std::unique_ptr<LeaderJobContext> context_;
  const SystemObjects& system_objects_;
  const StagedInsert insert_;
  JobDefinition definition_;
  const proto::Precedence precedence_;
  const Table staging_;
  JobDriver driver_;

  std::shared_ptr<const Catalog> catalog_;  // With reveal_staging_table(). Null until it exists.
  std::shared_ptr<const Statement> insert_plan_;
  std::string job_record_;
  std::optional<Error> error_;
  std::vector<TableWatch> source_watches_;
  std::vector<TableWatch> parent_watches_;
  bool are_parents_checked_ = false;  // For all staged rows, since those watches started.

  std::uint64_t chunk_count_ = 0;
  std::uint64_t row_count_ = 0;
  std::uint64_t byte_count_ = 0;
  std::uint64_t success_count_ = 0;   // Of retry_attempts().
  std::int64_t last_chunk_time_ = 0;  // Of its start.
  std::size_t running_chunk_count_ = 0;
  std::size_t running_row_count_ = 0;
  std::optional<Future<bool>::Resolver> wake_statement_;
  std::list<Task<>> tasks_;  // Last, because they refer to the other members.
};

// A leader gets such a job only once its gateway is lost, and rolls it back. The arguments outlive
// the result.
JobType make_staged_load_type(LeaderJobContext& context, const SystemObjects& system_objects);

}  // namespace interlock::sql
