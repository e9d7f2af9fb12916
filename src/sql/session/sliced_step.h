#pragma once

#include <functional>

#include "base/fiber.h"
#include "base/task.h"
#include "kv/query_meter.h"
#include "sql/session/engine.h"

namespace interlock::sql {

// Runs a function on the gateway's thread, under a kv::QueryMeter. Other sessions run at its
// checkpoints every few milliseconds, so it must own a reference to each shared object that it
// uses. Destroying an unfinished step unwinds the function.
class SlicedStep final : private kv::WorkMeter {
 public:
  SlicedStep(Engine& engine, std::function<void()> step);

  // Returns true once the step has ended. Otherwise await wait_for_turn() before the next call.
  bool run_slice();
  Task<> wait_for_turn();
  // Keeps the step from getting an Error for lack of memory.
  void forbid_failure() { meter_.set_may_fail(false); }

 private:
  void charge_work(kv::Work work) override;
  void suspend_for_parse(std::function<void()> parse);

  Engine& engine_;
  kv::Work work_{};
  std::function<void()> parse_;  // It must be done before the next slice.
  kv::QueryMeter meter_;
  Fiber fiber_;
};

// Runs a SlicedStep to its end.
Task<> run_sliced_step(Engine& engine, std::function<void()> step);

}  // namespace interlock::sql
