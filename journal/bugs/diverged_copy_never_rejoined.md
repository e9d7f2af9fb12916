# A node of a rolled-back region never rejoined its site

**How it showed.** `test_history_has_no_anomaly_while_regions_fail` with a standby timed out in 1 of 22 runs on a busy machine. The standby had taken over, and two nodes followed it.
The third kept logging that it "has run on disks that may be old". Nothing was lost.

**Cause,** from the logs. The three copies elected a leader, so each was marked as diverged. A diverged node rejoins once it hears an original whose log the witnesses have accepted, but only if its own state says that the site has witnesses.
A restarted node has applied only its checkpoint, and this one's preceded the stream. Its leader had already rejoined, so it dropped every message, and could apply no more.

**Fix.** The stamp of a message says whether the sender's site has witnesses, and either node's knowledge suffices. The sender's epoch alone would not do: it stays after survival is turned off, and a diverged copy could then overwrite the originals.

**Test.** `DivergedCopyThatHasAppliedNothingFollowsOnlyAWitnessedOriginal` in `tests/unit/site/lineage_guard_test.cc`.
