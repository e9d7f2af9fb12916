# BUG-352: replicated copies differ after a lost commit decision (open)

**Found by** an independent tester (a model).

**How it shows.** Site 1 commits an `INSERT` into a replicated table. Site 3 logs the commit, and site 2 is down with only the prepare. Site 1 is forced from a disk without the transaction, so site 2 aborts it.
Only site 2 then lacks the row, and no log names the table. If all sites are forced, only site 3 has the row, and the log names the table. 0.3.0 has the bug too.

**Cause.** `repair_replicas()` changes only the forced site's copy, and assumes that the sources agree. `list_complete_sites()` counts a site as complete that has every prepare, although it aborts one whose decision was lost.

## The failed attempt

Commit 1b9a40c4 made every copy equal to that of the site which had logged the furthest position of the lost entries, because decisions are sent in log order. It passed four cases of this bug.
Another independent tester (a model) then showed two ways in which it deleted committed rows at a site that had lost nothing:

| Trigger | Result | Cause |
|---|---|---|
| Sites 1 and 2 are forced from old disks, 3 to 5 s apart. Site 3 never stops | The sites kept 7, 20 and 20 of 30 rows. Before that commit, all had 30 | The source was chosen once for all tables, and kept after a failed step. Site 2 answered from its old disk while it awaited its own repair |
| Site 1 is forced a second time before site 3, which has the commit, returns | The row was at no site. Before that commit, site 3 kept it | Positions were ranked relative to the latest forced recovery. Site 2 had heard the term of the first one, and outranked site 3 with a position outside the lost entries |

Each cause has a local fix, but neither makes an overwrite safe: the furthest position is no proof of the most decisions, since that site can have missed the message with one.
A wrong choice deletes the last copy of a row, whereas copies that differ can still be merged by hand. So the overwrite was removed, and a repair changes only the forced site's copy of a table.
`pre_recovery_sites` and `read_loss_evidence()` remain, because the fix of BUG-350 uses them to tell which sites have lost entries.

**Rejected.** A participant that asks the others before it aborts: participants keep decisions only in memory, and its locks would stay while any site is down.
Reusing `recovered_sites` for the positions: a later value there can leave `list_complete_sites()` without a complete site.

**Tests.** In `tests/cluster/recovery/test_forced_recovery_replicas.py`, `test_copies_are_equal_after_a_lost_commit_decision` was expected to fail in 0.3.1.
`test_complete_copy_survives_if_a_source_is_forced_during_the_repair` and `test_second_forced_recovery_keeps_the_committed_row` have the two triggers above.
`test_divergent_copies_are_logged_and_truncation_makes_them_equal` in `test_restore_before_repair.py` checks the workaround.
