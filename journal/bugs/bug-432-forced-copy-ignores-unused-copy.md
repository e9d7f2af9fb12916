# BUG-432: a forced copy that has had a leader does not join another copy (open)

**Found by** an independent tester (a model). It is a regression of BUG-392's fix, which is kept: that bug repeated ids, and this one only stops a site until the operator acts.

**How it shows.** Node 1 is forced on a copy that has had a leader. Node 2 has a copy of the same time that has not run. Node 3 is missing, and a third site is down. The site does not serve. With node 2's directory emptied, it does.

**Likely cause.** The forced node stays `diverged` until it wins its election, so `LineageGuard::is_from_other_branch()` drops its messages at node 2.

**State.** No fix was attempted, for lack of time. The same check keeps old disks from overwriting current ones.

**Test.** `test_forced_copy_that_had_a_leader_joins_an_unused_copy` in `tests/cluster/recovery/test_refused_site.py` was expected to fail in 0.3.1.
