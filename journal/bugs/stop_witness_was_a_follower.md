# A stopping follower can take the other follower for its witness

**Found by** one failure of `test_site_resumes_if_a_node_crashes_during_a_graceful_restart[control]`. It did not recur in 72 runs, nor in 72 of ed55474.

**Cause, inferred from the logs and the code.** The test stopped node 2 only 75 ms after the bootstrap's election, and then killed node 3. The leader had no stop record of node 2. A stopping node prefers the sender of the last message as its witness,
which is normally its leader. But node 2's connection to node 3 had been refused 120 ms earlier, so a queued vote request was probably delivered just then, and node 3's answer came last. The record died with node 3. The site stayed down and lost nothing.

**Fix.** `Consensus::request_stop()` prefers the known leader. `Restart.StoppingFollowerPrefersItsLeaderAsWitness` delivers such a late message, and the cluster test needs no delay after the bootstrap.
That the witness's own crash stops the site is still a known issue.
