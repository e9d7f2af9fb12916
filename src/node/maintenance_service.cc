#include "node/maintenance_service.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "node/threads.h"
#include "sql/catalog/keys.h"

namespace interlock::node {

namespace {

constexpr std::size_t maintenance_worker_count = 2;

}  // namespace

MaintenanceService::MaintenanceService(ReplicaThread& replica, const NodeOptions& options)
    : replica_(replica),
      administrator_name_(options.config.administrator_name),
      gateway_(loop_, replica, options),
      workers_(maintenance_worker_count, WorkerPool::Priority::background) {
  gateway_.mark_as_maintenance();
}

void MaintenanceService::start() {
  thread_ = start_thread("maintenance", [this] { loop_.run([this] { return finish_turn(); }); });
}

void MaintenanceService::stop() {
  if (!thread_.joinable()) return;
  loop_.post([this] { loop_.stop(); });
  thread_.join();
}

void MaintenanceService::run_on_worker(std::function<void()> work, std::function<void()> on_done) {
  workers_.add_task([this, work = std::move(work), on_done = std::move(on_done)]() mutable {
    std::exchange(work, nullptr)();
    loop_.post(std::move(on_done));
  });
  workers_.start_tasks();
}

TimePoint MaintenanceService::finish_turn() {
  const TimePoint now = net::read_clock();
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
  const ReplicaReport report = replica_.get_report();
  const site::ReplicaStatus& status = report.status;
  const bool has_rows = report.topology->get_sites(kv::SiteState::active, kv::SiteState::draining)
                            .contains(gateway_.get_service().get_home_site());
  if (!has_rows || !status.is_serving || status.raft.role != raft::Role::leader) {
    return maintenance_.reset();
  }
  if (!maintenance_ || term_ != status.raft.term) {
    term_ = status.raft.term;
    maintenance_.emplace(
        gateway_.get_service(), replica_.get_query_resources(), status.repair_term.get_value(),
        generate_seed(),
        sql::SchemaMaintenance::Host{
            .administrator_name = administrator_name_,
            .get_time = net::read_clock,
            .get_wall_time = net::read_wall_clock,
            .log_event = [](std::string_view message) { spdlog::info("{}", message); },
            .run_on_worker = std::bind_front(&MaintenanceService::run_on_worker, this)});
  }
  replica_.read_local_rows([this](const kv::RowReader& store) {
    scan_changed_jobs(store);
    loop_.post([this, rows = job_rows_, has_expiry = expiry_detector_.has_expiring_table(store)] {
      if (!maintenance_) return;
      maintenance_->observe_jobs(rows);
      if (has_expiry) maintenance_->expire_rows();
    });
  });
}

// A scan sorts the store's recent writes, which takes milliseconds under load.
void MaintenanceService::scan_changed_jobs(const kv::RowReader& store) {
  const kv::KeyRange range = sql::get_job_range();
  const kv::WriteTracker& tracker = *store.get_write_tracker();
  if (scanned_batch_count_ &&
      !tracker.has_later_write(kv::WriteTracker::get_slot_mask(range.begin), *scanned_batch_count_))
    return;
  scanned_batch_count_ = tracker.get_batch_count();
  job_rows_.clear();
  store.scan_rows(range, kv::ScanOrder::ascending, [&](std::string_view key, std::string_view row) {
    job_rows_.push_back({std::string(key), std::string(row)});
    return true;
  });
}

}  // namespace interlock::node
