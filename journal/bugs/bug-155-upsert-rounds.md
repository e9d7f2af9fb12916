# BUG-155: An upsert on a global key took a round for each row

**Found by** an independent tester (a model). The fix of BUG-04 caused it, so no release has it.

**How it showed.** With a trigger `NEW.email = lower(NEW.email)`, an upsert of 100 rows by `email` took 103 rounds. At 100 ms it would
reach the deadline at about 250 rows.

**Cause.** If DO UPDATE could assign the key, each new key after a conflict ended the batch, in case an earlier row had taken it.

**Fix.** That case is always an error, so the rows share a batch, and the gateway finds it in the reported changes. The upsert takes 3 rounds.

**Cost.** None.

**Tests.** `tests/cluster/sql/test_write_rounds.py`.
