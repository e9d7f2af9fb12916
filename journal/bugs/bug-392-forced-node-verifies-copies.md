# BUG-392: `--force-recovery` beside a running leader of copies let them serve without a repair

**Found by** an independent tester (a model). 0.3.0 notices no copies, and repeats the ids too.

**How it showed.** Three nodes ran on old copies while the other site was down. One was restarted with `--force-recovery`. The site served at once, and repeated `bigserial` ids.

**Cause.** The option marked the node's files as original, and its messages passed that on. The other two had a leader, so no forced election, and no repair, took place.

**Fix.** Only the winner of a forced election marks its files as original. Without that election, the site still waits for the other sites' acceptance.

**Cost.** To force running copies, the operator stops all of them first. A forced node that has run on copies no longer overwrites a node with its current disk.

**Test.** `test_forced_node_does_not_verify_running_copies` and `test_forced_copies_need_no_acceptance_by_every_site` in `tests/cluster/recovery/test_refused_site.py`.
