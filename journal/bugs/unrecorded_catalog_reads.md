# Reads of the catalog that bypassed the read set

**Symptom.** A transaction called `pg_get_serial_sequence()`, or got an error for a missing column and rolled back to a savepoint. A migration then
committed, and the transaction's next statement saw that migration's rows. No serial order has both results.

**Cause.** Recording was opt-in: plans and the functions of `pg_catalog` recorded their reads, and any other code could call `Session::get_catalog()`.
Also, a table's later version counted as the same answer, because the sites check that version. That is false for a statement which reaches no site.

**Fix.** `Session::get_catalog()` now records the whole catalog, so forgetting costs a retry and not a wrong answer. Code that records something
narrower calls `get_unrecorded_catalog()`. The names of a statement that failed or ran no round must keep their versions.

**Rejected.** Recording in the activity views too. A monitor that polls `pg_locks` in one long transaction would get 40001 at each schema change, and
those views show a state that is not transactional anyway.
