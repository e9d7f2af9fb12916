#pragma once

#include <string>
#include <utility>
#include <vector>

#include "sql/jobs/job_context.h"

namespace interlock::sql {

// The context of a job that a statement drives. The statement must be a whole transaction.
class StatementJobContext final : public JobContext {
 public:
  explicit StatementJobContext(StatementContext& session) : session_(session) {}

  SiteId get_home_site() const override { return session_.get_home_site(); }
  SiteId get_founding_site_count() const override {
    return session_.get_site_map().get_founding_site_count();
  }
  ClusterVersion get_cluster_version() const override { return session_.get_cluster_version(); }
  Environment& get_environment() override { return session_.get_environment(); }
  double estimate_row_count(const Table& table) override {
    return session_.estimate_row_count(table);
  }
  Task<std::shared_ptr<void>> share_schema_lock() override { return session_.share_schema_lock(); }
  double estimate_commit_rate() override { return session_.estimate_commit_rate(); }
  void report_progress(std::string message) override {
    session_.send_progress_notice(std::move(message));
  }
  Task<RoundResults> run_transactions(std::vector<SiteOperations> rounds) override {
    return session_.run_autonomous_transactions(std::move(rounds));
  }
  Task<> sleep_for(Duration duration) override { return session_.sleep_for(duration); }

 private:
  StatementContext& session_;
};

}  // namespace interlock::sql
