#include "sql/session/gateway_job_context.h"

#include <utility>

#include "base/future.h"
#include "sql/session/engine.h"

namespace interlock::sql {
namespace {

class GatewayJobContext final : public BackgroundJobContext {
 public:
  GatewayJobContext(Engine& engine, Environment& environment)
      : BackgroundJobContext(engine.transactions, engine.environment.get_query_resources()),
        engine_(engine),
        environment_(environment) {
    environment_.random_state = {environment.draw_random_bits(),
                                 environment.draw_random_bits() | 1};
  }

  Environment& get_environment() override { return environment_; }
  double estimate_row_count(const Table& table) override {
    return engine_.row_count_cache.get_row_count(table, engine_.environment.get_time());
  }
  double estimate_commit_rate() override {
    return engine_.commit_rate_cache.get_commit_rate(engine_.environment.get_time());
  }
  TimePoint get_time() const override { return engine_.environment.get_time(); }
  std::string get_administrator_name() const override { return engine_.administrator_name; }
  void log_event(std::string_view message) override { engine_.environment.log_event(message); }

  Task<> sleep_for(Duration duration) override {
    const Future<bool> woken;
    const auto timer =
        engine_.start_timer(duration, [resolve = woken.get_resolver()] { resolve(true); });
    co_await woken;
  }

  Task<> run_on_worker(std::function<void()> slice) override {
    const Future<bool> finished;
    engine_.environment.run_on_worker(std::move(slice),
                                      [resolve = finished.get_resolver()] { resolve(true); });
    co_await finished;
  }

 private:
  Engine& engine_;
  Environment environment_;
};

}  // namespace

std::unique_ptr<BackgroundJobContext> create_gateway_job_context(Engine& engine,
                                                                 Environment& environment) {
  return std::make_unique<GatewayJobContext>(engine, environment);
}

}  // namespace interlock::sql
