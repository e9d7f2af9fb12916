# BUG-49: SKIP LOCKED showed writes that were never made, and waits above 10,000 locks

**Found by** an independent tester (a model).

**How it showed.** After two claims on a mirrored table, a SELECT of the same transaction showed their rows exchanged. Separately, a claim of 12,000 rows waited for a
locked one, and got 40P01.

**Cause.** The gateway replayed a claim against all locks that the transaction held by then, and the row counts matched. Above 10,000 locks, a site replaces claims by a range,
which includes the skipped rows.

**Fix.** A claim is replayed against the locks that its site reported just after it. If later operations shared its round, its writes count as unknown, and the table's
statements go to the site. The first attempt did that for every claim but the latest, and `simulate --generated` reported the extra round trips.

Above 10,000 locks, a transaction that has claimed rows requests a range over each group of consecutive keys, and halves a group that would wait (`LockGroups`). A single key
is then skipped or awaited as usual. This covers its later statements too, because the DELETE of 6,000 claimed rows escalated over the skipped ones in the same way. Not escalating at all
was rejected: the replica thread would sort and release any number of locks. The new test then found a second cause: after 4,096 rows, a lookup join switches to a scan, which locks
the whole table. A plan with `SKIP LOCKED` keeps its lookups, and such a subquery drives its join whatever the estimate. A third cause: `LIMIT 1` behind 5,000
locked rows took over 5 s, because each skipped row cost a run. After 16 skipped rows, a run gets a copy of their holders' locks, which took that to 7 ms.

Grouping from 10,000 locks on was wrong, as a tester (a model) showed: a second claim skipped the unclaimed rows within the ranges, and batches waited for each other's index ranges.
Groups start at 100,000 locks, where both remain possible (`test_lock_interference.py`).

A join that the gateway computes still switches to a scan after 32,768 rows, and may then wait.

**Cost.** Up to about 2 log2(n) range requests for each skipped row, and one more run of a bulk statement after a claim. Not timed.

**Tests.** `tests/regression/test_explicit_locks.py` and `test_explicit_lock_conflicts.py`.
