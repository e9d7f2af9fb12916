#pragma once

#include <string>
#include <utility>
#include <vector>

#include "sql/jobs/job_context.h"
#include "sql/session/session.h"

namespace interlock::sql {

// Runs transactions beside that of the session.
class SessionJobContext final : public JobContext {
 public:
  explicit SessionJobContext(Session& session)
      : session_(session), transactions_(session.get_engine().transactions) {}

  SiteId get_home_site() const override { return transactions_.get_home_site(); }
  SiteId get_founding_site_count() const override {
    return transactions_.get_founding_site_count();
  }
  ClusterVersion get_cluster_version() const override {
    return transactions_.get_cluster_version();
  }
  Environment& get_environment() override { return session_.get_environment(); }
  double estimate_row_count(const Table& table) override {
    Engine& engine = session_.get_engine();
    return engine.row_count_cache.get_row_count(table, engine.environment.get_time());
  }
  void report_progress(std::string message) override {
    session_.send_notice(NoticeLevel::warning, Error(error_code::warning, std::move(message)));
  }
  Task<RoundResults> run_transactions(std::vector<SiteOperations> rounds) override {
    return session_.get_scheduler().run_autonomous_transactions(std::move(rounds));
  }
  Task<> sleep_for(Duration duration) override {
    return session_.get_scheduler().sleep_for(duration);
  }

  Task<std::shared_ptr<void>> share_schema_lock() override {
    return sql::share_schema_lock(session_, /*has_deadline=*/false);
  }

 private:
  Session& session_;
  kv::TransactionService& transactions_;
};

}  // namespace interlock::sql
