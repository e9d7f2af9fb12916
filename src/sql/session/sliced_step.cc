#include "sql/session/sliced_step.h"

#include <utility>

#include "base/fiber.h"
#include "base/future.h"
#include "kv/query_meter.h"

namespace interlock::sql {
namespace {

constexpr kv::Work time_slice = 10ms;
constexpr Duration pause_duration = 1ms;

class SlicedStep final : private kv::WorkMeter {
 public:
  SlicedStep(kv::QueryResources& resources, std::function<void()> step)
      : meter_(resources.get_measured_memory(), *this),
        fiber_(std::move(step), Fiber::StackSize::large) {}

  // Returns true once the step has ended.
  bool run_slice() {
    work_ = {};
    meter_.restart_clock();
    const kv::QueryMeter::Scope scope(&meter_);
    fiber_.resume();
    return fiber_.is_done();
  }

 private:
  void charge_work(kv::Work work) override {
    work_ += work;
    if (work_ >= time_slice) fiber_.suspend();
  }

  kv::Work work_{};
  kv::QueryMeter meter_;
  Fiber fiber_;
};

}  // namespace

Task<> run_sliced_step(Engine& engine, std::function<void()> step) {
  SlicedStep sliced(engine.environment.get_query_resources(), std::move(step));
  while (!sliced.run_slice()) {
    const Future<bool> woken;
    const auto timer =
        engine.start_timer(pause_duration, [resolve = woken.get_resolver()] { resolve(true); });
    co_await woken;
  }
}

}  // namespace interlock::sql
