# A stale read failed on a row in doubt, once any other table was mirrored

A single statement with `interlock.max_staleness` took the resolved timestamp of its node's mirror of the site. A mirror has only the prepares of mirrored tables. For any other table,
the read went to the site with a timestamp above an undecided write, waited for it, and got 40001 if that was in doubt.

A timestamp from the node's copies now stands only if they answer the whole round; otherwise the leader chooses one. The earlier test of rows in doubt had no mirror.
The test is `MirroredSnapshotTest.StaleReadPassesRowsInDoubtThatNoMirrorHas`.
