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

**Without another site.** A site serves after 2.5 s if no other one answers, because it must survive a restart during a partition. That served old disks too.
A data directory now records the inode and change time of its `identity` file, which a copy does not keep. A site whose nodes all run on copies serves only once every other site has accepted it.
The mark is on disk, so a restart does not clear it. An empty node that meets a copy stores the mark too: an independent tester (a model) showed that its restart otherwise verified the others. One node with its original files does, because Raft then elects a log that is at least as new, unless [the copies have had a leader](bug-301-old-disks-overwrite-current.md).

**Many leaders.** Term starts beyond 32 are dropped only while every other site accepts the leader. Otherwise the oldest 1,023 stay.

**What remains, and why.** Compare two runs. In one, a site stops, and restarts during a partition. In the other it stops at the same state, runs and commits, is rolled back to a snapshot of
its volumes, and restarts during a partition. Its nodes read the same bytes and inodes, and receive the same messages, so they act alike. Serving is wrong in the second run. Waiting makes
a site's availability depend on the others after every restart. No rule gives both, without state outside the volumes, so serving is a choice between two promises. An independent reviewer (a model) confirmed that. Copies made under 0.3.0 are not detected. For the same reason, a loss that no other site has logged is invisible.

The kernel's boot id and mount id are such state: while both are unchanged, no volume was exchanged. But a power failure changes them as a rollback does, so a site would then wait for the others after one.
The `ctime` of a file shows a copy into place, but a snapshot restores it too. Neither was built.

**Cost.** About 12 bytes in an entry for each site whose position has advanced, and up to 800 bytes in the `lineage` record of every 2 s.
A site that was moved by copying its files needs all other sites once, or the deletion of its `inode` files.

**Tests.** `test_slightly_old_disk_is_refused_after_a_restart_of_all_sites` in `tests/cluster/storage/test_log_damage.py`; `test_old_disks.py`.
There, `test_unnoticed_rollback_is_refused_once_another_site_answers` asserts the remainder, which is a documented limit.
