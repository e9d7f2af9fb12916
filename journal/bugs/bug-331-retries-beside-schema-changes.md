# BUG-331: bookings starved beside a client that repeated schema changes

**Found by** an independent tester (a model). Release 0.3.0 has it too.

**How it showed.** Beside a loop of `ADD COLUMN` and `DROP COLUMN`, or of `CREATE INDEX` and `DROP INDEX`, a booking of four sites had no commit in 53 to 59 attempts. `LOCK TABLE` and whole-table updates starved at times.

**Causes and fixes.** The [rules](../../docs/contention.md#retries-beside-repeated-changes) are in the manual.

| Cause | Fix |
|---|---|
| A schema change outranked every retry | It ranks as a retry that is 10 s older. With 3 s, as for table lockers, a busy cluster's ordinary retries would beat a migration's first attempt |
| An operation includes its table's version, so the coordinator saw no retry, and no age grew | `SchemaStarvationTracker` counts failures by the first statement's text, and the rounds carry that age |
| A statement is planned before it has a lock. The change that it waits for outdates it, whatever its rank | `SchemaGuard` shares the schema lock before the attempt runs, and keeps it while a statement is repeated |

A shared lock on the home site's catalog would save the round trip. It was rejected on paper: a change would still lock the other sites, and deadlock with the booking.

**Cost.** Two hash lookups for each transaction, and one or two removals, while its gateway thread has had an abort within about a minute. This was not measured. A starving attempt costs a round trip to site 1, and delays
all schema changes until it ends. Its lock counts as one rolled back transaction in the site's statistics.

**What remains.** The last step of an online index build does not take the schema lock, so it can still abort such an attempt. A reviewer (a model) found no starvation from that: with a build ending during every attempt, the third attempt
committed, because it holds locks for which the step waits. `RetriesCommitBesideSuccessiveIndexBuilds` passes.

**Retries that begin with other statements,** each on another connection, starved at first. They share only the statement that fails, and by then it is too late for the lock. So failures that meet a change are also counted by user and later statement.
If only that count starves, every transaction of the user takes the lock until the statement commits.

**One tracker for all starvation** was not built. With operation hashes that ignore table versions, the coordinator would give such a retry its age. But no rank keeps a plan current, so the gateway would still have to decide on the lock
before the first statement, from failures that it alone sees.

**Tests.** `tests/unit/simulation/schema_starvation_test.cc`. The tester's two cases on real processes now commit.
