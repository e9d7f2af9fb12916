# BUG-61: the metrics count commits that no client made, and the web page says untrue things

**Found by** an independent tester (a model).

**How it showed.** 54 idle connections of an ordinary user showed as 89 commits/s. On the web page:

- The legend calls a score within its noise inconclusive, but one was accepted. It blames a site for a trial that ended with its load.
- "Oldest retries" lists sessions that gave up, and loses one that waits over 3 s between retries.
- A blocker's "Timed out" count stops at 100, and can fall.
- After the viewer's password changes, the page says that the node does not answer.
- A holder past its deadline is shown as a live write. On a cut-off site, "Long transactions" and "Mirrors" do not say that they are partial.

**Cause.** From reading: `UserWatcher::read_users()` runs a transaction every 500 ms, which counts as a client's. The page's defects were not traced.

**Open.** No fix was attempted yet.

**Tests.** `tests/regression/test_commit_metric.py`, expected to fail. The web page's defects have no test.
