# BUG-359: a deadline test used a clock from before its lock wait

**Found by** an independent tester (a model). Release 0.3.0 has it too.

**How it showed.** A holds a lease's row. B sends `UPDATE ... WHERE id = 1 AND expires_at > clock_timestamp()` to renew it, and waits. A sets `expires_at = clock_timestamp()` and commits.
B updated the row, and the lease was valid again. Both serial orders leave it expired, and so does PostgreSQL 15.

**Cause.** The operation carries the time at which it was built, but reads rows that were committed later.

**Fix.** If a program's filter reads the clock (`must_lock_before_clock()`), a preliminary round takes its locks, and the operation is built afterwards. An UPDATE or DELETE sends its own program with
`false AND` its filter, which locks the same columns and writes nothing. A read runs its first page twice. An upsert sends its declared locks. No mirror answers either round for a write or a locking clause. No format changes.

**Three more forms.** A second independent tester (a model) renewed a revoked lease in three ways that this fix missed.

| Form | Cause | Fix |
|---|---|---|
| An index on the deadline column | The condition became a span bound, so no filter read the clock | Such a path takes the preliminary round too, and its spans are computed again afterwards |
| A test in an assignment, such as `CASE WHEN expires_at > clock_timestamp()` | Only the filter was examined | `compares_clock_with_column()` finds a comparison, `-`, `age`, `greatest` or `least` of the clock and a column. A value that only stores the time keeps its single round |
| `NOWAIT` and `SKIP LOCKED` | They never wait, but the row can change while the request is in flight | `NOWAIT` takes the preliminary round. `SKIP LOCKED` is open |

A preliminary round was rejected for `SKIP LOCKED`: the second round could read a row that the first had skipped, and leave another one locked. A job queue's `run_at <= clock_timestamp()` cannot become false, and is not affected.
A fix that repeated the test at the gateway, and then claimed the unchanged row, was built and undone. A third independent tester (a model) showed that a remote worker starved beside a local one,
that a row with a changing counter was never returned, and that `random()` ran twice.
At first `UPDATE ... FROM` relied on the lock of its read. A mirror can answer that read, and the test then showed a renewal. The gateway now computes such an assignment from the row that it has read, so COMMIT
validates it, and a transaction block can get 40001. Each form costs one more round. Their throughput was not measured.

**Failed attempt.** At first a mirror could answer the second round. It sometimes lacked the commit that the first had waited for, and COMMIT then got 40001, in 4 of 40 runs of the test.

**Rejected without a trial.** Adding the wait to the time at the site misses the network delay, and the site's own clock would differ from the prediction that COMMIT verifies. Reporting 40001 after a wait would fail
statements that now succeed. Testing at the gateway would send every scanned row there.

**Cost.** One more round, and a second scan. Six clients at two sites that renewed one row for 3 s committed 167 times instead of 336, and 1,452 times instead of 2,070 if they only added to a counter.
Those are single runs on a shared machine. Such a write no longer speculates. `test_site_tests_deadline` now expects two rounds, and still checks that no row goes to the gateway.

**Left open in 0.3.1.** `SKIP LOCKED` uses the time at which it was sent. An upsert that conflicts on a secondary key finds the row only in its second round. From the code, and not reproduced: an upsert that runs row by row or in batches, the read-ahead of a correlated subquery,
and later pages of a read through a secondary index take no preliminary round. A locking read with `LIMIT` whose first rows were revoked reaches further rows in its second round, with the time of that round's start. A read without a locking clause that a mirror has answered is validated with its original time.

**Tests.** `tests/cluster/sql/test_deadline_conditions.py`. Its `SKIP LOCKED` case, its upsert by a secondary key and its read with `LIMIT` were expected to fail in 0.3.1. The marks are not strict, because the result depends on timing.

**Closed since** by [the clock of the site](../site_clock.md), which removed the preliminary round.
