#pragma once

#include "sql/recovery/recovery_step.h"

namespace interlock::sql {

// The job that ends a recovery's report. It lists the rows that lack their parent, and marks their
// foreign keys NOT VALID. It changes no row, so it runs while the recovered sites serve.
// `context` must outlive the result.
JobType make_foreign_key_check_type(LeaderJobContext& context);

// Makes `step` create that job, or end the report if the catalog has no foreign key.
void start_foreign_key_check(RecoveryStep& step);

}  // namespace interlock::sql
