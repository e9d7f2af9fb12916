# The web page misled during faults

**Found by** an independent tester (a model), in a browser.

| How it showed | Cause | Fix |
|---|---|---|
| A `pg_monitor` user's page stayed stale after its node returned | A node that could not check the password answered 401, so the browser forgot it | "Unknown" is a third verdict, answered with 503 and no challenge |
| After an outage of the page's site, all sites "do not answer", and then "are back" | Every call passes through the own site's leader, so its failure looked like everybody's | An own site that does not answer hides the others. For 5 s after it returns, their errors count as reconnecting. If all of several others are silent, the page says that this site is cut off |
| "Retrying for 16.6 s" and a median of 9 s, from clients that never retry | The statistics used the age that gives priority. That follows a connection's attempts whatever their keys, on purpose, because a retry may draw new ids | Statistics have their own start time, which other keys reset. A retry with new keys is therefore under-reported; nothing distinguishes it from the next booking |
| A mirror 12 s behind was green; a new leader's first table was listed as a change; one blocker filled its box; Commits/s was off a phone's screen | Presentation | |

The card "Oldest retries" still counts a session's consecutive aborts of the same first statement, whatever its values.

**Tests.** `test_web_page_faults.py`, `retry_tracker_test.cc`.
