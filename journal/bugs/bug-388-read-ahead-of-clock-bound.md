# BUG-388: a correlated subquery with a clock bound on an index never ended

**Found by** an independent tester (a model). Release 0.3.0 has it too.

**How it showed.** A correlated or `LATERAL` subquery with `expires_at > clock_timestamp()` on an indexed column ran until its timeout, with two outer rows and no other client.

**Cause.** The read-ahead runs the subquery for many outer rows, and repeats that until it finds all their reads by their spans. Those spans hold the time, so it never found them.

**Fix.** A read whose spans depend on the clock ends the read-ahead, and runs when its row is reached.

**Cost.** Two rounds for each outer row. With `now()` the rows share a round.

**Left open in 0.3.1.** An independent tester (a model) showed that the fix also ends the read-ahead for a bound that rarely changes, such as `clock_timestamp()::date`. With 400 remote rows that query took 0.2 s, and now reaches its deadline.
The fix stays, because the plain bound never ended, even for two local rows. Ending only a read-ahead that has missed its own read would cover both, and was not built.
`test_correlated_subquery_with_a_date_bound_shares_its_rounds` was expected to fail in 0.3.1.

**Test.** `test_correlated_subquery_with_an_index_bound_ends` in `tests/cluster/sql/test_deadline_conditions.py`.

**Closed since** by [the clock of the site](../site_clock.md), which removed the preliminary round.
