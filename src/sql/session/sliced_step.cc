#include "sql/session/sliced_step.h"

#include <cstddef>
#include <memory>
#include <utility>

#include "base/fiber.h"
#include "base/future.h"
#include "kv/query_meter.h"
#include "sql/parse/large_parse.h"

namespace interlock::sql {
namespace {

constexpr kv::Work time_slice = 10ms;
constexpr Duration pause_duration = 1ms;

// Runs `work`, and returns the size of the memory that it leaves allocated.
std::size_t measure_allocated_bytes(const std::function<void()>& work) {
  struct UnlimitedWork final : kv::WorkMeter {
    void charge_work(kv::Work) override {}
  } unlimited;
  kv::QueryMeter meter(kv::get_unlimited_resources().get_measured_memory(), unlimited);
  {
    const kv::QueryMeter::Scope scope(&meter);
    work();
  }
  return meter.get_byte_count();
}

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
    const LargeParseScope parse_scope(suspend_for_parse_);
    fiber_.resume();
    return fiber_.is_done();
  }

  // Returns the work that must be done before the next slice, if there is any.
  std::function<void()> take_parse() { return std::exchange(parse_, nullptr); }

 private:
  void charge_work(kv::Work work) override {
    work_ += work;
    if (work_ >= time_slice) fiber_.suspend();
  }

  kv::Work work_{};
  std::function<void()> parse_;
  const std::function<void(std::function<void()>)> suspend_for_parse_ =
      [this](std::function<void()> parse) {
        const auto byte_count = std::make_shared<std::size_t>();
        parse_ = [work = std::move(parse), byte_count] {
          *byte_count = measure_allocated_bytes(work);
        };
        fiber_.suspend();
        meter_.adopt_bytes(*byte_count);
      };
  kv::QueryMeter meter_;
  Fiber fiber_;
};

}  // namespace

Task<> run_sliced_step(Engine& engine, std::function<void()> step) {
  SlicedStep sliced(engine.environment.get_query_resources(), std::move(step));
  while (!sliced.run_slice()) {
    const Future<bool> woken;
    if (std::function<void()> parse = sliced.take_parse()) {
      engine.environment.run_on_worker(std::move(parse),
                                       [resolve = woken.get_resolver()] { resolve(true); });
      co_await woken;
      continue;
    }
    const auto timer =
        engine.start_timer(pause_duration, [resolve = woken.get_resolver()] { resolve(true); });
    co_await woken;
  }
}

}  // namespace interlock::sql
