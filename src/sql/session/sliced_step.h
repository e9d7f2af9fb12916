#pragma once

#include <functional>

#include "base/task.h"
#include "sql/session/engine.h"

namespace interlock::sql {

// Runs `step` on the gateway's thread, under a kv::QueryMeter. Other sessions run at its
// checkpoints every few milliseconds, so `step` must own a reference to each shared object that it
// uses.
Task<> run_sliced_step(Engine& engine, std::function<void()> step);

}  // namespace interlock::sql
