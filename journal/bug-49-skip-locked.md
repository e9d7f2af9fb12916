# BUG-49: SKIP LOCKED showed writes that were never made, and waits above 10,000 locks

**Found by** an independent tester (a model).

**How it showed.** After two claims on a mirrored table, a SELECT of the same transaction showed their rows exchanged. Separately, a claim of 12,000 rows waited for a
locked one, and got 40P01.

**Cause.** The gateway replayed a claim against all locks that the transaction held by then, and the row counts matched. Above 10,000 locks, a site replaces claims by a range,
which includes the skipped rows.

**Fix.** A claim is replayed against the locks that its site reported just after it. If later operations shared its round, its writes count as unknown, and the table's
statements go to the site. The first attempt did that for every claim but the latest, and `simulate --generated` reported the extra round trips.

**Tests.** `tests/regression/test_explicit_locks.py`.
