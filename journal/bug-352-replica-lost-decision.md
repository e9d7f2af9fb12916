# BUG-352: replicated copies differ after a lost commit decision (open)

**Found by** an independent tester (a model).

**How it shows.** Site 1 commits an `INSERT` into a replicated table. Site 3 logs the commit, and site 2 is down with only the prepare. Site 1 is forced from a disk without the transaction, so site 2 aborts it.
Only site 2 then lacks the row, and no log names the table. If all sites are forced, only site 3 has the row, and the log names the table. 0.3.0 has the bug too.

**Cause.** `repair_replicas()` changes only the forced site's copy, and assumes that the sources agree. `list_complete_sites()` counts a site as complete that has every prepare, although it aborts one whose decision was lost.

**State.** No fix was attempted, for lack of time. Either a participant asks the other participants before it accepts "unknown" from a forced coordinator, or the repair compares every copy once all sites are reachable, and overwrites those of serving sites under a table lock.

**Tests.** In `tests/regression/test_forced_recovery_replicas.py`, `test_copies_are_equal_after_a_lost_commit_decision` is expected to fail.
`test_divergent_copies_are_logged_and_truncation_makes_them_equal` checks the workaround. It uses this bug to get copies that differ, so a fix must give it another way.
