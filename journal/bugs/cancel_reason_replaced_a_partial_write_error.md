# A partitioned statement got 40001 after it had changed rows

**Found by** `simulate --online-changes`, once another change had shifted its seeds. A client canceled an `UPDATE` that had changed 58 of 60 rows, and got 40001, so it would have repeated it.

**Cause.** The statement rolled its job back and raised 57014. Meanwhile its node had become isolated, which cancels every statement with 40001 as the reason. `Scheduler::report_failure()` replaced each 57014 by the latest reason.

**Fix.** A retryable reason does not replace the error of a statement that has committed transactions of its own.

**Test.** The simulation's check "chunk not applied once". The failing seed passes with this change alone, but later changes have shifted it again.
