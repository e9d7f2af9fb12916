#pragma once

#include <cstdint>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "proto/recovery.pb.h"
#include "sql/catalog/catalog.h"
#include "sql/jobs/job.h"
#include "sql/recovery/recovery_report.h"

namespace interlock::sql {

// One transaction of a recovery. It commits only if every site that it has used still has the epoch
// of its progress. So it has read nothing from after another loss, and no later recovery has begun.
// Its tasks throw Error.
class RecoveryStep {
 public:
  // It continues from the progress of `steps`, and does without `lost_sites`. The arguments must
  // outlive it.
  RecoveryStep(LeaderJobContext& context, JobSteps& steps, const Catalog& catalog,
               SiteSet lost_sites = {});

  LeaderJobContext& get_context() { return context_; }
  std::vector<SiteId> list_sites() const;
  // The work of a step is in proportion to it.
  std::uint32_t get_max_row_count() const { return steps_.get_step_row_count(); }
  // The catalog from before the step.
  const Catalog& get_catalog() const { return catalog_; }
  // The step stores these when it commits.
  proto::RecoveryProgress& get_progress() { return progress_; }
  proto::RecoveryCursor& get_cursor() { return *progress_.mutable_cursor(); }
  // Moves the cursor past the object `id`.
  void finish_object(std::uint64_t id);
  bool is_recovering(SiteId site) const;
  void raise_priority() { transaction_->raise_priority(); }

  Task<OperationResults> run_operations(SiteOperations operations);
  // `text` must return few rows.
  Task<std::vector<Row>> run_query(std::string text, std::shared_ptr<const Catalog> catalog);

  // These take effect when the step commits.
  void add_operation(SiteId site, kv::Operation operation);
  void add_table_check(SiteId site, const Table& table);  // Fails if its definition has changed.
  void add_put_at_all_sites(const std::vector<KeyValue>& rows);
  CatalogChange& get_catalog_change() { return catalog_change_; }  // For every site.
  void add_report_entry(ReportEntry entry);

  // Returns the progress as the step stores it.
  proto::RecoveryProgress get_final_progress() const;
  Task<> commit(double fraction_completed);
  Task<> commit_as_last_step();

 private:
  Task<> send_final_operations();
  void log_report_entries();

  LeaderJobContext& context_;
  JobSteps& steps_;
  const Catalog& catalog_;
  const SiteSet lost_sites_;
  proto::RecoveryProgress progress_;
  const std::unique_ptr<JobTransaction> transaction_;
  std::set<SiteId> used_sites_;
  bool has_topology_check_ = false;
  SiteOperations final_operations_;
  CatalogChange catalog_change_;
  std::vector<ReportEntry> report_entries_;
};

// Throws Error.
proto::RecoveryProgress decode_recovery_progress(const JobSteps& steps);

// The number of keys or rows that a step takes from each site. It shrinks after a failure,
// because a page may exceed a limit, or conflict with clients each time.
class PageSize {
 public:
  // The entries of a global key are locked as ranges, so their pages can exceed the limit on row
  // locks.
  static constexpr std::uint32_t max_entry_page_factor = 32;

  // A page has at most `max_factor` times the step's row count.
  explicit PageSize(std::uint32_t max_factor = 1) : max_factor_(max_factor) {}

  std::uint32_t start_page(RecoveryStep& step);
  // Call it when the page of start_page() has committed.
  void record_success(JobContext& context);
  void reset() { key_count_ = 0; }
  // Returns true if neither a smaller page nor another attempt can avoid `error`.
  bool record_failure(const Error& error);

 private:
  std::uint32_t max_factor_;
  std::uint32_t key_count_ = 0;  // 0 before the first page.
  std::int64_t start_time_ = 0;
};

// Returns the SQL condition that `columns` are after `previous_key` and at most `last_key`. A key
// is a list of literals, and an empty one is no bound.
std::string format_page_condition(std::string_view columns, std::string_view previous_key,
                                  std::string_view last_key = {});

}  // namespace interlock::sql
