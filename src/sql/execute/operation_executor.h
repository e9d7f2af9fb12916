#pragma once

#include <functional>
#include <memory>

#include "base/ids.h"
#include "base/time.h"
#include "kv/operation_executor.h"
#include "kv/query_resources.h"

namespace interlock::sql {

// Returns the executor for the operations of program.h and raw_operations.h. It refuses to store
// the rows of other sites than `site`, unless that is 0. Without `read_wall_clock`, which must be
// thread-safe, every operation has the time of its gateway.
std::unique_ptr<kv::OperationExecutor> create_operation_executor(
    kv::QueryResources& resources = kv::get_unlimited_resources(), SiteId site = 0,
    std::function<WallTime()> read_wall_clock = nullptr);

}  // namespace interlock::sql
