# BUG-396, K-22: an emptied node that has heard a refused leader kept the site down

**Found by** an independent tester (a model).

**How it showed.** Site 2 was refused on old copies. One node got its current disk, one was emptied while the old leader ran, and then that leader got its current disk.
The site did not serve, and the log named the emptied node as one that "has run on disks that may be old". Nothing is lost.

**Cause.** An empty node follows any leader. It keeps that leader's refusal, and may copy its old data.

**Failed attempt.** With `receive_verdict()` ignoring refusals while the node is empty, the tester's case passed in its one run. A variant with shorter waits failed 20 of 20 runs; in one that was traced,
the node had copied the old log, and so was rightly kept apart. The change was dropped. An empty node would have to refuse a diverged leader while it hears a current disk.

**Fix.** An empty node drops the messages of a leader that reports that it may not serve. It still votes, and still helps a new leader to commit its first entry.

**Cost.** Such a node is refilled only once its site has been accepted.

**Test.** `test_emptied_node_joins_current_disks` in `tests/cluster/recovery/test_refused_site.py`.
