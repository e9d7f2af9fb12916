# BUG-396 (open): an emptied node that has heard a refused leader keeps the site down

**Found by** an independent tester (a model).

**How it showed.** Site 2 was refused on old copies. One node got its current disk, one was emptied while the old leader ran, and then that leader got its current disk.
The site did not serve, and the log named the emptied node as one that "has run on disks that may be old". Nothing is lost.

**Cause.** An empty node follows any leader. It keeps that leader's refusal, and may copy its old data.

**Failed attempt.** With `receive_verdict()` ignoring refusals while the node is empty, the tester's case passed in its one run. A variant with shorter waits failed 20 of 20 runs; in one that was traced,
the node had copied the old log, and so was rightly kept apart. The change was dropped. An empty node would have to refuse a diverged leader while it hears a current disk.

**Test.** `test_emptied_node_joins_current_disks` in `tests/cluster/recovery/test_refused_site.py`, expected to fail.
It failed in 10 of 10 runs. The mark is not strict, because the emptied node must hear the old leader within 3 s.
