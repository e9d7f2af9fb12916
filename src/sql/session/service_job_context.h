#pragma once

#include <functional>
#include <memory>
#include <utility>
#include <vector>

#include "kv/transaction_service.h"
#include "sql/ddl/topology_context.h"
#include "sql/session/timer_queue.h"

namespace interlock::sql {

// Runs a job's transactions directly on a TransactionService, outside any client's transaction.
class ServiceJobContext : public TopologyContext {
 public:
  // The references must outlive this object.
  ServiceJobContext(kv::TransactionService& service, TimerQueue& timers,
                    std::function<TimePoint()> get_time, Environment& environment)
      : service_(service),
        timers_(timers),
        get_time_(std::move(get_time)),
        environment_(environment) {}

  SiteId get_home_site() const override { return service_.get_home_site(); }
  const kv::Topology& get_initial_topology() const override {
    return service_.get_initial_topology();
  }
  ClusterVersion get_cluster_version() const override { return service_.get_cluster_version(); }
  Environment& get_environment() override { return environment_; }
  Task<RoundResults> run_transactions(std::vector<SiteOperations> rounds) override;
  Task<> sleep_for(Duration duration) override;
  std::unique_ptr<JobTransaction> begin_transaction() override;
  Task<CallResults> call_sites(SiteSet sites, proto::SiteCall call) override;

 private:
  kv::TransactionService& service_;
  TimerQueue& timers_;
  const std::function<TimePoint()> get_time_;
  Environment& environment_;
  Duration round_trip_{};  // Of the last call_sites(), which precedes each step.
};

}  // namespace interlock::sql
