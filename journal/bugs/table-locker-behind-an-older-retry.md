# A table locker waited out the whole timeout of an older retry

**Found by** `TableLockTest.FirstAttemptSucceeds` with a 5 s timeout, when an unrelated change shifted the simulation's timing. Before that change, 2 of 24 seeds failed.

**Wrong guess.** That the blockers were retries 3 s older than the locker, which win by design. A trace showed that they were 0.6 and 1.6 s older.

**Cause.** `expire_waits_for_table_lockers()` ended an older retry's wait only if the locker blocked it. A retry that held a row which the locker needed, and
itself waited for a third transaction, kept its whole timeout.

**Fix.** It also ends the wait of a holder for which the locker waits. A retry that is 3 s older still wins, so another seed can still fail this test. The effect on throughput was not measured.

**Review.** The test has a fixed seed and virtual time, and passed 4 of 4 runs on a loaded machine. An independent reviewer (a model) ran its `ALTER TABLE` and `UPDATE` cases with the
5 s timeout on 16 other seeds. No statement was aborted. At seed 13, one `UPDATE` took 2,001 ms against the limit of 2,000 ms.
