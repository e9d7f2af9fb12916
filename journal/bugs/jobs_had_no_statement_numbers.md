# PUB-5, JOB-6: a job could not run a plan that reads after its own write

**Found by** two independent testers (models). Rows with a trigger that writes its own table never expired, and a partitioned statement got 40001 for ever.

**Cause.** `StatementContext::allocate_statement_number()` had a default that threw XX000, and a job's transaction inherited it.

**Fix.** The method is pure virtual, and a job's transaction has `StatementNumbers`, as a session does.

**Test.** `test_partitioned_writes.py`, `test_generated_job_modes.py`.
