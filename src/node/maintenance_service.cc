#include "node/maintenance_service.h"

#include <spdlog/spdlog.h>

namespace interlock::node {

TimePoint MaintenanceService::finish_turn(TimePoint now) {
  if (now >= next_poll_time_) {
    next_poll_time_ = now + sql::SchemaMaintenance::poll_interval;
    poll_replica();
  }
  gateway_.run_timers(now);
  if (!maintenance_) return std::min(gateway_.flush_requests(), next_poll_time_);
  maintenance_->run_timers();
  return std::min({gateway_.flush_requests(), maintenance_->get_next_deadline(), next_poll_time_});
}

void MaintenanceService::poll_replica() {
  const site::ReplicaStatus status = replica_.get_report().status;
  if (!status.is_serving || status.raft.role != raft::Role::leader) {
    return maintenance_.reset();
  }
  if (!maintenance_ || term_ != status.raft.term) {
    term_ = status.raft.term;
    maintenance_.emplace(gateway_.get_service(), generate_seed(), net::read_clock,
                         [](std::string_view message) { spdlog::info("{}", message); });
  }
  replica_.read_local_rows([this](const kv::RowReader& store) {
    loop_.post([this, rows = rows_.read_rows(store)] {
      if (maintenance_) maintenance_->observe_rows(rows);
    });
  });
}

}  // namespace interlock::node
