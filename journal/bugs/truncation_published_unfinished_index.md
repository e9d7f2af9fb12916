# A truncation published an index whose build failed

An independent tester (a model) ran `TRUNCATE` during an online `ADD PRIMARY KEY`. The `ALTER TABLE` failed with 55000 and its job was `failed`,
but the key existed and was valid. It also stayed after `interlock_cancel_job()` had returned true.

**Cause.** A job's id is its index's key space. `TRUNCATE`, a table rewrite, and a change of a type in an index's expression give the index a new
key space, and marked it ready. The job found no index with its id, took it for dropped, and had nothing to roll back.

| Option | Verdict |
|---|---|
| Let the job succeed | A job that is already canceled, or has met a duplicate, must not |
| Drop the unfinished index | It leaves the `NOT NULL` of a primary key, and a recovery rebuilds existing indexes in the same state |
| Wait for the build, as PostgreSQL does | Chosen for `TRUNCATE`, which then looks its tables up again. Planning it again failed with 40001, because the wait commits transactions |
| Fail with 40001 | Chosen for `ALTER TABLE`. Only the edit shows whether it rewrites, and by then the statement may have written a sequence, so it cannot wait in other transactions |
