#pragma once

#include <memory>

#include "kv/operation_executor.h"
#include "kv/query_resources.h"

namespace interlock::sql {

// Returns the executor for the operations of program.h and raw_operations.h.
std::unique_ptr<kv::OperationExecutor> create_operation_executor(
    kv::QueryResources& resources = kv::get_unlimited_resources());

}  // namespace interlock::sql
