#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "simulation/process.h"
#include "sql/session/schema_maintenance.h"

namespace interlock::simulation {

// Runs sql::SchemaMaintenance while its process leads the site, on a gateway of its own, as
// node::MaintenanceService does.
class MaintenanceService final : private txn::GatewayEnvironment {
 public:
  static constexpr std::uint32_t gateway_index = 1;

  explicit MaintenanceService(Process& process);

  void receive_reply(proto::GatewayReply reply) { gateway_->receive_reply(std::move(reply)); }
  void run_timers();
  TimePoint get_next_deadline() const;

 private:
  TimePoint get_time() const override { return process_.get_time(); }
  void send_request(proto::GatewayRequest request) override;
  void run_in_background(std::function<void()> work, std::function<void()> on_done) override {
    process_.run_in_background(std::move(work), std::move(on_done));
  }
  void post_task(std::function<void()> task) override { process_.post_task(std::move(task)); }

  void poll_replica();

  Process& process_;
  const std::unique_ptr<txn::Gateway> gateway_;
  std::optional<sql::SchemaMaintenance> maintenance_;
  sql::ExpiryDetector expiry_detector_;
  Term term_{};  // Of `maintenance_`.
  TimePoint next_poll_time_;
};

}  // namespace interlock::simulation
