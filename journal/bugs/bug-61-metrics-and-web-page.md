# BUG-61: the metrics counted commits that no client made, and the web page said untrue things

**Found by** an independent tester (a model).

| How it showed | Cause | Fix |
|---|---|---|
| 54 idle connections showed as 89 commits/s | The coordinator counted every transaction, also the check for dropped users, logins, catalog loads and sequence blocks | Commits, aborts and latencies count only transactions with a session |
| The legend called a score within its noise inconclusive, but one was accepted. It blamed a site for a trial that ended with its load | It differed from the tuner's rules | It has the manual's meanings, and says that the estimate decides for a whole table |
| "Oldest retries" listed sessions that had given up | Only a commit or a pause reset the count | So do another first statement, a voluntary rollback and another error |
| It lost a session that waited over 3 s between retries | That was the longest pause | It is 30 s, and the card shows the session's state |
| A blocker's "Timed out" count stopped at 100, and could fall | It counts rows of `interlock_recent_timeouts` | The card says so. The count is unchanged: a total would need a new column in that view |
| After a change of the password, the node "does not answer" | Every failed request had that text | The page asks `/health`, and has another text if that answers. A test for status 401 failed: Chromium holds that response back |
| A holder past its deadline was a live write | A session learns of the abort at its next statement | Its state is `idle in transaction (aborted)`, in `pg_stat_activity` too |
| On a cut-off site, cards did not say that they were partial | Only the header named the missing sites | Each table and total names them |

**Limits.** A client that gives up, and within 30 s starts new work with the same first statement, still counts as retrying. The tuner's score still
includes the nodes' own commits.

**Cost.** A few comparisons for each statement; not measured.

**Tests** (in `tests/cluster`). `test_commit_count_omits_the_nodes_own_transactions` in `test_monitoring.py`; `test_retries_*` and
`test_writer_past_its_deadline_is_shown_as_aborted` in `test_activity.py`; `test_web_page.py` and `test_web_page_faults.py`.
