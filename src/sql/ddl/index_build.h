#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "proto/index_job.pb.h"
#include "sql/ddl/backfill.h"
#include "sql/jobs/job_context.h"

namespace interlock::sql {

// Drives an index in the state `building` to its end: published or removed.
//
// Every write maintains such an index, so the backfill visits each row once, in short transactions.
// Each step is idempotent and names the table's version. So other DDL may commit between any two
// steps, a step with an unknown outcome is simply repeated, and two drivers do no harm.
//
// The job is two rows at one site, its home. The progress row lets another driver resume, and its
// changes show that the owner is alive. The owner row decides who may publish: a driver that has
// recorded a rollback under its own id knows that the index will never be published, even if the
// other sites are unreachable. A driver without these rows is *unrecorded*.
//
// A forced recovery can remove the end of a site's log, with entries that the job counts as
// written. So each transaction of the backfill writes a *marker* row, and requires those of the
// site's previous step, as does the publication. A site that lacks one is backfilled again.
//
// The tasks throw Error.
class IndexBuild {
 public:
  enum class State { building, published, removed, taken_over };

  // `catalog` has the index `key_space`. A step is tried `max_attempt_count` times in a row.
  IndexBuild(JobContext& context, Catalog catalog, KeySpace key_space,
             std::uint32_t max_attempt_count);

  // Makes this driver the owner of `job`. Returns the operation that records that at the home site.
  proto::Operation record_job(proto::IndexJob job);

  // Runs steps until the state is not `building`, and returns it.
  Task<State> run_steps();
  // As run_steps(), but if the rows do not allow the index, removes it and returns the reason.
  Task<std::optional<Error>> run_steps_or_roll_back();
  // Makes the next steps remove the index, whoever owns the job, unless it has been published.
  void request_rollback();
  // True once the index can no longer be published.
  bool is_rollback_durable() const { return is_recorded_ && job_.is_rolling_back(); }

  State get_state() const;
  const Catalog& get_catalog() const { return catalog_; }

 private:
  Task<> run_next_step();
  Task<> reload_state();
  Task<> restart_sites_without_markers();
  Task<> record_rollback();
  Task<> validate_rows();
  Task<> backfill_next_chunks();
  Task<> finish_build();
  proto::Operation make_checkpoint_operation();
  void append_marker_checks(SiteId site, SiteOperations& operations) const;

  JobContext& context_;
  Catalog catalog_;
  const KeySpace key_space_;
  const std::uint32_t max_attempt_count_;
  const std::string owner_id_;
  std::shared_ptr<const Table> table_;  // In `catalog_`. Null once the index is gone.
  proto::IndexJob job_;
  bool is_recorded_ = false;
  bool is_taken_over_ = false;
  bool is_rollback_requested_ = false;
  std::uint32_t failure_count_ = 0;  // Since the last progress.
};

// Returns the job of an index of `table` that has visited no row.
proto::IndexJob make_initial_job(const Table& table, SiteId site_count);

// Returns the table that has the index `key_space`, or null.
std::shared_ptr<const Table> find_indexed_table(const Catalog& catalog, KeySpace key_space);

// Fails with stale_catalog unless the site has this version of `table`.
proto::Operation make_table_check_operation(const Table& table);

}  // namespace interlock::sql
