# BUG-415: `COPY FROM STDIN` starves beside repeated changes of its table

**Found by** an independent tester (a model). 0.3.0 has it too.

**How it showed.** A `COPY` whose data took 2 s ran beside a loop of `TRUNCATE`, `ALTER TABLE` or `CREATE INDEX` on its table. Each of 22 attempts in 45 s got 40001.

**Cause.** `CommandProcessor::copy_from_client()` plans before the data arrives, and cannot plan again. `SchemaGuard` took the schema lock only in `Session::execute_part()`,
with the first chunk, when the plan was already outdated.

**Fix.** A starving `COPY` takes the lock before it confirms the catalog and plans.

**Cost.** Only a starving `COPY` changes: it holds the lock while its data arrives, so a change may get 40P01, as beside any other starving transaction.

**Test.** `test_slow_copy_commits_beside_repeated_changes` in `tests/cluster/schema/test_conditional_migrations.py`.
