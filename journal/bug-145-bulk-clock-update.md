# BUG-145: a bulk UPDATE that assigns clock_timestamp() is slow, or gets 53200

**Found by** an independent tester (a model).

**How it showed.** 100,000 rows took 1.7 s, against 0.1 s on 0.3.0. 2 million rows got 53200, in one run.

**Cause.** From reading: since the fix of [BUG-114](bug-114-evaluation-counts.md), `place_modify()` leaves such an assignment to the gateway, which holds every row.

**Open.** No fix was attempted yet. The fix of BUG-114 stays, because the earlier result was wrong.

**Tests.** `test_bulk_update_of_a_timestamp` in `tests/regression/test_open_session_defects.py`, expected to fail.
