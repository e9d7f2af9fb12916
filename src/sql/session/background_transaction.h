#pragma once

#include <memory>

#include "kv/transaction_service.h"
#include "sql/jobs/job_context.h"

namespace interlock::sql {

// Returns a transaction that belongs to no session. The arguments must outlive it.
std::unique_ptr<JobTransaction> begin_background_transaction(kv::TransactionService& transactions,
                                                             kv::QueryResources& resources,
                                                             Environment& environment);

}  // namespace interlock::sql
