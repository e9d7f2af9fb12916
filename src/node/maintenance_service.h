#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "node/local_gateway.h"
#include "sql/session/schema_maintenance.h"

namespace interlock::node {

// Runs sql::SchemaMaintenance while this node leads its site. Belongs to the thread of `loop`.
class MaintenanceService {
 public:
  // Only before `replica` starts.
  MaintenanceService(net::EventLoop& loop, ReplicaThread& replica, const NodeOptions& options)
      : loop_(loop), replica_(replica), gateway_(loop, replica, options) {
    gateway_.mark_as_maintenance();
  }

  // Call it at the end of every turn. Returns the next deadline.
  TimePoint finish_turn(TimePoint now);

 private:
  void poll_replica();
  void scan_changed_jobs(const kv::RowReader& store);

  net::EventLoop& loop_;
  ReplicaThread& replica_;
  LocalGateway gateway_;
  std::optional<sql::SchemaMaintenance> maintenance_;
  Term term_{};  // Of `maintenance_`.
  TimePoint next_poll_time_;
  // These belong to the replica thread.
  std::optional<std::uint64_t> scanned_batch_count_;
  std::vector<sql::KeyValue> job_rows_;
  sql::ExpiryDetector expiry_detector_;
};

}  // namespace interlock::node
