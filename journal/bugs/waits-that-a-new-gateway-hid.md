# Two needless waits that a new gateway's old code path hid

**Found by** two simulated tests that began to fail when the minimum cluster version rose to 4. A new gateway used to assume version 2, and so sent its first
catalog check to the leader. It now asks for a position first, like every later check.

**Wrong guess.** That the 1 s timeout of the catalog check, which a new gateway also skipped, cancelled a read that was about to succeed. Letting the read continue changed neither result.

| Test | Cause | Fix |
|---|---|---|
| `StatementsThatStartWithoutALeaderCommitRightAfterAnElection` | After an election, `Router::resend_requests()` made the probes of snapshot reads due, but not the sweep that sends them. The test passed by its seed: 17 of 30 seeds failed before the change, and 24 after it | It also makes the sweep due. 0 of 30 seeds fail |
| `SlowLogTest.SiteOfOneNodeCommits`, at 3 s a write | A transaction whose timestamp is above the logged clock bound waited for a new barrier, although a sufficient bound was already being written. The catalog's load then exceeded its 4 s. The old first check had waited for that bound, so the load found it applied | The coordinator's sweep continues such a transaction once the bound covers it. The load takes 2.1 s |
