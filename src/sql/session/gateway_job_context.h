#pragma once

#include <memory>

#include "sql/session/background_transaction.h"

namespace interlock::sql {

struct Engine;

// Returns the context of a job that runs on a gateway's thread, and may outlive the session that
// has started it. It computes values with a copy of `environment`. `engine` outlives the result.
std::unique_ptr<BackgroundJobContext> create_gateway_job_context(Engine& engine,
                                                                 Environment& environment);

}  // namespace interlock::sql
