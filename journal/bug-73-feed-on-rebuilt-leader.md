# BUG-73: a feed or archive ends within its retention limits if a rebuilt node leads

**Found by** an independent tester (a model), from a limit that the manual admits.

**How it showed.** A feed was stopped for 400 commits, while the three disks of its site were replaced one at a time. It resumed with "the reader fell too far behind".

**Cause.** A Raft snapshot has no log below its index, and leadership does not consider which node has the log that readers need.

**Open.** No fix was attempted yet. A fix must copy the retained log with the snapshot.

**Tests.** `tests/regression/test_feed_retention.py`, expected to fail. The archive has no test.
