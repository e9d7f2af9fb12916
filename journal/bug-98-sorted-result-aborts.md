# BUG-98: a sorted or grouped SELECT gets 40001 on every attempt

**Found by** an independent tester (a model).

**How it showed.** A statement sorted 100,000 rows of its home site, streamed them, and then called a function that read a busy row of another site. 19 of 19 attempts got 40001.

**Cause.** From reading: `ResultSender::check_withheld_rows()` streams on a tentative snapshot if `predict_late_reads()` finds later reads unlikely. The later read is uncertain,
and a statement that has sent rows cannot restart.

**Open.** No fix was attempted yet.

**Tests.** `test_streamed_result_can_read_a_further_site[sorted]` in `tests/regression/test_aborted_reads.py`, expected to fail. The mark is not strict: the read succeeds if machine load stalls the writer.
