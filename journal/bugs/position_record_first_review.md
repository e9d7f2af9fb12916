# RST-1 to RST-8: the first position record had holes

**Found by** an independent tester (a model), who read [the change](../position_record.md) and aimed at it. Its 600 random faults found none of these. No release had them.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| RST-1 | A disk from before a forced recovery counted as current, and served without an acknowledged row | Any checkpoint beyond the recorded index stood for that entry, also one of another history | The log must also reach the recorded term |
| RST-5 | A snapshot from before the last reboot evaded the record | The record's name was in the volume, and changed at each reboot | The node's address names it |
| RST-6 | A replaced disk returned, and its own old record proved it current | The same | The same |
| RST-3, RST-4 | A site that had always had a majority waited for acceptance: after graceful reboots, and during a rolling upgrade | Only position records counted as proof | A site needs no acceptance while only majorities have elected its leaders since it last served, or since a leader of 0.4.0 |
| RST-7, RST-8 | The fix of K-22 made elections endless with four voters, and missed a site that had grown | An empty node counted the founding voters, to guess whether the leader needed it | The leader reports that it may not serve, which it does only after its first commit |
| RST-2 | A follower's machine reboots after a graceful stop, and the other follower fails meanwhile. The site waits | The stop chose the position record, and no witness | **Open.** Keeping both is unsafe, as the design page shows. The choice favours restarts of the process, which K-20 was about |

The same tester found that the simulation's availability probe would have excused RST-3 and RST-4. It now excuses a refusal only after an election that no admitted majority has won.

**Tests.** The last four of `test_position_records.py`, and `SuccessorOfAnEarlierReleaseNeedsNoAcceptance` and `EmptyNodeIgnoresOnlyALeaderThatMayNotServe` in `lineage_guard_test.cc`. The tester's own cases pass too, except that of RST-2.
