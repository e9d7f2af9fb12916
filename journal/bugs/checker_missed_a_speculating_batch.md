# The history checker reported a documented stale read

**How it showed.** `test_history_has_no_anomaly_while_sites_change_and_leaders_fail` failed once with `stale_read`. A batch of four reads without `BEGIN` had three results and then 40001.

**Cause.** The checker's client assumed that only a block speculates. A batch with `FOR UPDATE` does too. That had never shown, because such a batch is normally one round, which includes its commit.
Only this test has rows that are found through a global key. Each read then takes two rounds, so the batch speculates, and returns each result before it runs the next statement.
From then on the server cannot repeat it. The failovers and the new site were wrong guesses: two sites and no fault show it at the first attempt.

**Why the server is right.** The documented limit covers it: the transaction locked a row, did not commit, and missed another site's write of the last fraction of a second.
Two runs with mostly such batches, failovers and site changes had 4,800 of them. Five missed an acknowledged write. All five got 40001, and each write was another site's and at most 17 ms old.

**Rejected.** Without speculation, such a batch would take a round trip for each statement. Withholding its results until the commit would need memory for all of them.

**Fix.** The client sets `may_speculate` for several statements of which one has `FOR UPDATE`. A single statement, and a batch that only reads, must still be current. A `stale_read` now names the writers that were missed.

**Test.** `tests/cluster/mirrors/test_implicit_transactions.py`.
