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
Groups start at 100,000 locks (`test_lock_interference.py`), and a group ends before any stored row that is not to be locked.

Without a limit, a join, subquery or function that the gateway computed ran above the claim, so the site claimed rows that it then discarded. Such plans now peek, and claim
the remaining rows in a further round, as those with a limit did. The gateway's joins also keep their lookups, where they switched to a scan after 32,768 rows.

**The limit.** Beyond 250,000 locks, a claim's range included the rows between its keys, and other claims skipped them. Such a claim now gets 54000. Adjacent rows and other statements
are not refused, so a bulk write after a claim still escalates. Exact locks on any number of alternate rows need as many entries, which the replica thread
releases in one turn. A range with a set of exceptions would avoid that, but the lock table finds conflicts from counts of modes, not from holders. It was not built.

**Open.** The locks of a refused claim remain after `ROLLBACK TO`, so the transaction's next claim of non-adjacent rows gets 54000 too (`test_small_claim_after_refused_claim`). No fix was tried.

**Cost.** Up to about 2 log2(n) range requests for each skipped row, and one more run of a bulk statement after a claim. One seek for each lock above 100,000. A claim under a gateway's join or filter takes a round for each 4,096 rows. Not timed.

**Tests.** `tests/cluster/locks/test_explicit_locks.py` and `test_explicit_lock_conflicts.py`.
