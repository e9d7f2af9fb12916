# BUG-352: replicated copies differed after a lost commit decision

**Found by** an independent tester (a model).

**How it showed.** Site 1 commits an `INSERT` into a replicated table. Site 3 logs the commit, and site 2 is down with only the prepare. Site 1 is forced from a disk without the transaction, so site 2 aborts it.
Only site 2 then lacked the row, and no log named the table. If all sites were forced, only site 3 had the row. 0.3.0 has the bug too.

**Cause.** `repair_replicas()` changed only the forced site's copy, and assumed that the sources agree. A site that has every prepare counted as complete, although it aborts one whose decision was lost.

**Fix.** Each site keeps, as `pre_recovery_sites`, the last position that it logged of another site before that one's forced recovery. Decisions are sent in log order, so the site with the furthest position has the most.
Once all sites are reachable, the forced site makes every other copy equal to that site's, with its indexes. If they are reachable at once, that precedes any new write.
It first finds the pages that differ, and changes up to 7 in one transaction, so that a reader of a serving site does not see a row without its index entry.

**Rejected.** A participant that asks the others before it aborts: participants keep decisions only in memory, and its locks would stay while any site is down.
Reusing `recovered_sites` for the positions: a later value there can leave `list_complete_sites()` without a complete site.

**What remains.**
- Until all sites are reachable, and for a few seconds after, the copies differ. A write in those seconds is checked against its own site's copy.
- If several sites have lost entries, and no site has the furthest position of all, either copy may have a write that the other lacks. They stay, and the log names the table.
- Before cluster version 4, and after a restore, the positions are missing (BUG-210).
- The copies can agree on the abort: if the only site with the commit is forced too while another is not, or if the furthest site missed the message with the decision.

**Cost.** After a forced recovery that lost entries, each replicated table is compared once with each further site.

**Tests.** `test_copies_are_equal_after_a_lost_commit_decision` in `tests/regression/test_forced_recovery_replicas.py`.
`test_divergent_copies_are_logged_and_truncation_makes_them_equal` used this bug to get copies that differ. It now uses BUG-210's remainder, in `test_restore_before_repair.py`.
