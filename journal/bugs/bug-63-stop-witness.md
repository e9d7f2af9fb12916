# BUG-63: a graceful restart near the leader's crash stopped the site

Found by an independent tester (a model). One of its two orders is fixed.

## The leader crashes first: fixed

**How it showed.** A follower got SIGTERM 0.1 s after its leader was killed. After its restart the site committed nothing.

**Cause.** The stop's only witness was the sender of the last message, which was the dead leader.

**Fix.** The stopping node probes all members with a pre-vote, which earlier releases answer too. Its witness is the last sender if that one answers within
250 ms, and otherwise any node that does. Sending the record to a second node after a timeout would be unsafe, because the first may have it.

**Cost.** One round trip in each graceful stop. A stop without any witness waits 750 ms instead of 500 ms.

**Tests.** `test_site_resumes_after_a_graceful_restart_that_follows_the_leaders_crash` in `tests/cluster/replication/test_stop_witness.py`;
`Restart.NodeThatStopsAfterItsLeadersCrashResumes`.

## The witness crashes while the node is stopped: open

The site waits for the witness's node, or for a forced recovery. Nothing is lost. No safe fix exists while one disk may be old. Suppose that the stopped node F could
resume with either of A and B alone:

1. F stops, and its disk is copied. B is cut off.
2. F resumes with A, and they commit entries.
3. A and F crash. F starts on the copy, and reaches B.

B and F then see exactly what they would see if A had crashed right after step 1. So they resume, and lose acknowledged entries with only one old disk.
Only one node can therefore be the witness, and its crash cannot be masked.

`test_site_resumes_if_a_node_crashes_during_a_graceful_restart[witness]` is marked as expected to fail.
