#include "sql/session/sliced_step.h"

#include <cstddef>
#include <exception>
#include <memory>
#include <utility>

#include "base/future.h"
#include "sql/parse/large_parse.h"

namespace interlock::sql {
namespace {

constexpr kv::Work time_slice = 10ms;
constexpr Duration pause_duration = 1ms;

}  // namespace

SlicedStep::SlicedStep(Engine& engine, std::function<void()> step)
    : engine_(engine),
      meter_(engine.environment.get_query_resources().get_measured_memory(), *this),
      fiber_(std::move(step), Fiber::StackSize::large) {}

bool SlicedStep::run_slice() {
  work_ = {};
  meter_.restart_clock();
  const kv::QueryMeter::Scope scope(&meter_);
  const auto run_parse = std::bind_front(&SlicedStep::suspend_for_parse, this);
  const LargeParseScope parse_scope(run_parse);
  fiber_.resume();
  return fiber_.is_done();
}

Task<> SlicedStep::wait_for_turn() {
  const Future<bool> woken;
  if (parse_) {
    engine_.environment.run_on_worker(std::exchange(parse_, nullptr),
                                      [resolve = woken.get_resolver()] { resolve(true); });
    co_await woken;
    co_return;
  }
  const auto timer =
      engine_.start_timer(pause_duration, [resolve = woken.get_resolver()] { resolve(true); });
  co_await woken;
}

void SlicedStep::charge_work(kv::Work work) {
  work_ += work;
  if (work_ >= time_slice) fiber_.suspend();
}

void SlicedStep::suspend_for_parse(std::function<void()> parse) {
  // The fiber cannot suspend in a catch block, or from a query that the step executes.
  if (!meter_.is_active() || std::current_exception()) return parse();
  const auto byte_count = std::make_shared<std::size_t>();
  parse_ = [work = std::move(parse), byte_count] {
    *byte_count = kv::QueryMeter::measure_retained_bytes(work);
  };
  fiber_.suspend();
  meter_.adopt_bytes(*byte_count);
}

Task<> run_sliced_step(Engine& engine, std::function<void()> step) {
  SlicedStep sliced(engine, std::move(step));
  while (!sliced.run_slice()) co_await sliced.wait_for_turn();
}

}  // namespace interlock::sql
