# BUG-37: a site on slightly old disks served half of some transactions

Recorded as a known gap in `operator_mistakes.md`, and reproduced by an independent tester (a model).

**How it showed.** Both sites were killed, and site 2 came back with a disk that was five cross-site commits old. The cluster served
those commits' rows at site 1 only.

**Cause.** A leader logged the other sites' positions every 2 s, so a restart forgot the latest ones. Testing the fix showed two more ways
past the check:

- Only the current leader's first index was compared. A refused site keeps appending entries, so a restart or two got it accepted.
- A node that heard the old site before it had replayed its own log accepted it, and then preferred that position to the logged one.

**Fix.** Each entry has every position that its leader has heard since the previous entry, so a commit is never more durable than the
evidence of its prepares. A site's state has the starts of its last 32 terms, and all are compared. After a replay, a node judges the first message of the term again.

**Failed attempt.** The first version corrected the position after a replay, but kept the verdict. The old site took that for an
acceptance, and stopped sending its term starts.

**What remains.** A site serves its own rows if no other site answers within 2.5 s, because it must survive a partition. It is
accepted after more than 32 leaders on the old disks. A loss that no other site has logged is still invisible.

**Cost.** About 12 bytes in an entry for each site whose position has advanced, and up to 800 bytes in the `lineage` record of every 2 s.

**Tests.** `test_slightly_old_disk_is_refused_after_a_restart_of_all_sites` in `tests/regression/test_log_damage.py`; `test_old_disks.py`.
There, `test_old_disks_serve_no_old_rows_while_other_sites_are_down` shows the first remainder, and is expected to fail. The other two have no test.
