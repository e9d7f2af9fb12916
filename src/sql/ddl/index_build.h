#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "proto/index_job.pb.h"
#include "sql/ddl/backfill.h"
#include "sql/jobs/job.h"

namespace interlock::sql {

// The job that takes an index in the state `building` to its end: published or removed. Its id is
// the index's key space, and its progress a proto::IndexJob.
//
// Every write maintains such an index, so the backfill visits each row once, in short transactions.
// Those are idempotent and name the table's version. So they run concurrently and outside the job's
// steps, and other DDL may commit between any two. A change that drops the index also erases the
// job's owner and progress, and the next driver records the failure.
//
// A forced recovery can remove the end of a site's log, with entries that the job counts as
// written. So each transaction of the backfill writes a *marker* row, and requires those of the
// site's previous step, as does the publication. A site that lacks one is backfilled again.
class IndexBuild final : public Job {
 public:
  // `catalog`, if any, is that of the transaction which creates the job.
  explicit IndexBuild(JobContext& context, std::optional<Catalog> catalog = std::nullopt);

  Task<> run(JobSteps& steps) override;
  Task<> roll_back(JobSteps& steps) override;

 private:
  // Returns the index, or null if it is gone.
  Task<const Index*> load_state(JobSteps& steps);
  // Returns null unless a change of the table has failed finish_build().
  Task<std::shared_ptr<void>> lock_if_outdated();
  Task<> restart_sites_without_markers();
  Task<> validate_rows(JobSteps& steps, const Index& index);
  Task<> backfill_next_chunks(JobSteps& steps);
  Task<> finish_build(JobSteps& steps, std::shared_ptr<void> schema_lock);
  Task<OperationResults> commit_progress(JobSteps& steps, SiteOperations operations = {},
                                         bool is_heartbeat = false);
  void append_marker_checks(SiteId site, SiteOperations& operations) const;

  JobContext& context_;
  bool is_catalog_current_;
  bool was_outdated_ = false;
  Catalog catalog_;
  KeySpace key_space_{};
  std::shared_ptr<const Table> table_;  // In `catalog_`. Null once the index is gone.
  proto::IndexJob job_;
};

// Returns the job of the index `key_space` of `table`, which has visited no row. A rollback removes
// NOT NULL from `nullable_columns`. Without them, the columns of a primary key count as unchecked.
JobDefinition define_index_build(const Table& table, KeySpace key_space, const SiteMap& sites,
                                 std::optional<std::vector<std::uint32_t>> nullable_columns);

// Returns the site at which to create the job `id` that `table` needs, or nullopt if it exists.
Task<std::optional<SiteId>> find_adopting_site(JobContext& context, const Table& table, JobId id);

// Returns the job to create if the unfinished index `key_space` of `table` has none at any site.
// Such indexes come from release 0.1, from a repair, or from a job that a site has lost.
Task<std::optional<JobDefinition>> find_missing_index_build(JobContext& context, const Table& table,
                                                            KeySpace key_space);

// `context` must outlive the result.
JobType make_index_build_type(LeaderJobContext& context);

// Returns the table that has the index `key_space`, or null.
std::shared_ptr<const Table> find_indexed_table(const Catalog& catalog, KeySpace key_space);

// Fails with stale_catalog unless the site has this version of `table`.
proto::Operation make_table_check_operation(const Table& table);

}  // namespace interlock::sql
