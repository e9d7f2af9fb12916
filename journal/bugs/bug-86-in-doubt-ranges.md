# BUG-86: an in-doubt write of one row blocked every row that it had scanned

**Found by** an independent tester (a model).

**How it showed.** A DELETE or UPDATE without an index changed one row and prepared, and its home site was cut off. Writes of the table's other rows, and inserts,
got 40001 for the whole outage.

**Cause.** When its lease ended, a prepared branch released its reads, but kept every lock that permits a write, ranges included.

**Fix.** It keeps them only on the keys that it wrote, which is what a new leader restores from the log. The modes stay the same, so no new conflict arises. Restoring
the locks as a new leader does would make them exclusive, and block readers of other columns. Above 10,000 written rows the ranges stay, to bound the lock table.

**Tests.** `tests/cluster/transactions/test_in_doubt_ranges.py`.
