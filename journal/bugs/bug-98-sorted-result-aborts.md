# BUG-98: a sorted or grouped SELECT gets 40001 on every attempt

**Found by** an independent tester (a model).

**How it showed.** A statement sorted 100,000 rows of its home site, streamed them, and then called a function that read a busy row of another site. 19 of 19 attempts got 40001.

**Cause.** `ResultSender::check_withheld_rows()` streams on a tentative snapshot if `predict_late_reads()` finds later reads unlikely. It did so for any plan with a sort or
a grouping, even with a function or subquery above it. The later read is uncertain, and a statement that has sent rows cannot restart.

**Fix.** Later reads are unlikely only if no node above the sort is a call, or has an expression that can read a table. Other plans start over with every site's clock before they send a row.

**Cost.** Such a statement runs its sort twice if its result exceeds 2 MiB.

**Tests.** `test_streamed_result_can_read_a_further_site` in `tests/cluster/transactions/test_aborted_reads.py`.
