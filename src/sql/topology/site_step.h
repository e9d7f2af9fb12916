#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <string_view>

#include "sql/jobs/job.h"
#include "sql/topology/topology_step.h"

namespace interlock::sql {

// The progress of the topology job.
struct SiteProgress {
  // Throws Error.
  static SiteProgress decode(std::string_view bytes);
  std::string encode() const;

  std::string status;  // What the change does or waits for.
  // The topology's epoch and the recovery epoch. `resume_keys` are void once either changes.
  std::string scope;
  std::map<std::string, std::string> resume_keys;  // By the name of a copied range.
};

// One transaction of the job that adds or removes a site. It commits only if the topology is still
// the one that it was derived from. Its tasks throw Error.
class SiteStep {
 public:
  // The arguments must outlive it. `catalog` and `current` are of one version.
  SiteStep(LeaderJobContext& context, JobSteps& steps, const CurrentTopology& current,
           std::shared_ptr<const Catalog> catalog, std::string scope);

  LeaderJobContext& get_context() { return context_; }
  const kv::Topology& get_topology() const { return current_.topology; }
  const Catalog& get_catalog() const { return *catalog_; }
  const SiteMap& get_sites() const { return sites_; }
  std::uint32_t get_max_row_count() const { return steps_.get_step_row_count(); }
  SiteProgress& get_progress() { return progress_; }
  JobTransaction& get_transaction() { return *transaction_; }

  Task<OperationResults> run_operations(SiteOperations operations);

  // These take effect when the step commits.
  void add_operation(SiteId site, proto::Operation operation);
  CatalogChange& get_catalog_change() { return change_; }  // For every site.
  // Returns the operations of get_catalog_change() so far, so that an earlier round can take their
  // locks. The change must not grow afterwards.
  SiteOperations take_catalog_operations();

  Task<> commit(std::string status);
  // Also stores `next`, and gives a site that joins the catalog all of it.
  Task<> commit_topology(const kv::Topology& next);
  // Commits only `reason`, and pauses.
  Task<> wait_for(std::string reason);

 private:
  LeaderJobContext& context_;
  JobSteps& steps_;
  const CurrentTopology& current_;
  const std::shared_ptr<const Catalog> catalog_;
  const SiteMap sites_;
  SiteSet catalog_sites_;  // Those that get the catalog change.
  SiteProgress progress_;
  const std::unique_ptr<JobTransaction> transaction_;
  SiteOperations final_operations_;
  CatalogChange change_;
};

// True while a job builds an index of `table`, or changes its definition.
bool has_unfinished_change(const Table& table);

}  // namespace interlock::sql
