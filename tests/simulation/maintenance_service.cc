#include "simulation/maintenance_service.h"

#include <algorithm>
#include <string>
#include <utility>
#include <vector>

#include "pgwire/connection.h"
#include "sql/catalog/keys.h"

namespace interlock::simulation {

MaintenanceService::MaintenanceService(Process& process)
    : process_(process),
      gateway_(txn::create_gateway({.address = process.machine_.address,
                                    .founding_site_count = process.scenario_.get_site_count(),
                                    .gateway_index = gateway_index,
                                    .seed = process.context_.random.draw_bits(),
                                    .mirrors = &process.views_,
                                    .executor = process.executor_.get()},
                                   *this)) {}

void MaintenanceService::run_timers() {
  if (get_time() >= next_poll_time_) {
    next_poll_time_ = get_time() + sql::SchemaMaintenance::poll_interval;
    poll_replica();
  }
  if (get_time() >= gateway_->get_next_deadline()) gateway_->run_timers();
  if (maintenance_) maintenance_->run_timers();
}

TimePoint MaintenanceService::get_next_deadline() const {
  return std::min({next_poll_time_, gateway_->get_next_deadline(),
                   maintenance_ ? maintenance_->get_next_deadline() : TimePoint::max()});
}

void MaintenanceService::send_request(proto::GatewayRequest request) {
  request.set_is_maintenance(true);
  process_.send_request(std::move(request));
}

void MaintenanceService::poll_replica() {
  const site::ReplicaStatus status = process_.get_status();
  const bool has_rows = process_.get_topology()
                            .get_sites(kv::SiteState::active, kv::SiteState::draining)
                            .contains(process_.machine_.address.site);
  if (!has_rows || !status.is_serving || status.raft.role != raft::Role::leader)
    return maintenance_.reset();
  if (!maintenance_ || term_ != status.raft.term) {
    term_ = status.raft.term;
    maintenance_.emplace(
        *gateway_, kv::get_unlimited_resources(), status.repair_term.get_value(),
        process_.context_.random.draw_bits(),
        sql::SchemaMaintenance::Host{
            .administrator_name = pgwire::ServerOptions().administrator_name,
            .get_time = std::bind_front(&MaintenanceService::get_time, this),
            .get_wall_time = std::bind_front(&Process::get_wall_time, &process_),
            .log_event = std::bind_front(&Process::log_event, &process_),
            .run_on_worker =
                [](const std::function<void()>& work, const std::function<void()>& on_done) {
                  work();
                  on_done();
                }},
        process_.scenario_.list_other_job_types, process_.scenario_.recovery_step_row_count);
  }
  std::vector<sql::KeyValue> rows;
  process_.get_row_store().scan_rows(sql::get_job_range(), kv::ScanOrder::ascending,
                                     [&](std::string_view key, std::string_view row) {
                                       rows.push_back({std::string(key), std::string(row)});
                                       return true;
                                     });
  maintenance_->observe_jobs(rows);
  if (expiry_detector_.has_expiring_table(process_.get_row_store())) maintenance_->expire_rows();
}

}  // namespace interlock::simulation
