#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "kv/transaction_service.h"
#include "sql/jobs/job_context.h"

namespace interlock::sql {

// Runs the transactions of a job without a client's session.
class BackgroundJobContext : public LeaderJobContext {
 public:
  SiteId get_home_site() const final { return transactions_.get_home_site(); }
  SiteId get_founding_site_count() const final { return transactions_.get_founding_site_count(); }
  ClusterVersion get_cluster_version() const final { return transactions_.get_cluster_version(); }
  Task<RoundResults> run_transactions(std::vector<SiteOperations> rounds) final;
  std::unique_ptr<JobTransaction> begin_transaction_in(Environment& environment) final;
  Task<proto::TextTable> call_site(proto::SiteCall call) final;

  // As StatementContext::run_on_worker(), but nothing interrupts it.
  virtual Task<> run_on_worker(std::function<void()> slice) = 0;

 protected:
  // The arguments must outlive this object.
  BackgroundJobContext(kv::TransactionService& transactions, kv::QueryResources& resources)
      : transactions_(transactions), resources_(resources) {}

 private:
  kv::TransactionService& transactions_;
  kv::QueryResources& resources_;
};

}  // namespace interlock::sql
