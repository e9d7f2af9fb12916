#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <thread>
#include <vector>

#include "net/event_loop.h"
#include "node/local_gateway.h"
#include "node/replica_thread.h"
#include "node/worker_pool.h"
#include "sql/session/schema_maintenance.h"

namespace interlock::node {

// A thread that runs sql::SchemaMaintenance while this node leads its site. Jobs run users' SQL, so
// they must not share the thread that accepts clients. The public methods are for the main thread.
class MaintenanceService {
 public:
  // Only before `replica` starts.
  MaintenanceService(ReplicaThread& replica, const NodeOptions& options);
  ~MaintenanceService() { stop(); }

  void start();
  // Ends the thread, and waits for it. The replica must have stopped.
  void stop();

 private:
  // Returns the next deadline.
  TimePoint finish_turn();
  void poll_replica();
  void scan_changed_jobs(const kv::RowReader& store);
  void run_on_worker(std::function<void()> work, std::function<void()> on_done);

  net::EventLoop loop_;
  ReplicaThread& replica_;
  const std::string administrator_name_;
  LocalGateway gateway_;
  std::optional<sql::SchemaMaintenance> maintenance_;
  Term term_{};  // Of `maintenance_`.
  TimePoint next_poll_time_;

  // These belong to the replica thread.
  std::optional<std::uint64_t> scanned_batch_count_;
  std::vector<sql::KeyValue> job_rows_;
  sql::ExpiryDetector expiry_detector_;

  WorkerPool workers_;  // Its tasks post to `loop_`.
  std::jthread thread_;
};

}  // namespace interlock::node
