# BUG-92: the feed printed half of a transaction after a forced recovery

**Found by.** An independent tester (a model).

**Symptom.** The surviving disk had a prepare but not its decision. The resumed feed printed only the other site's row.

**Cause.** The home site forgets a timestamp once the decision is acknowledged. The repeated decision has timestamp 0,
so the feed took it for one before its cursor, and a restore for one before any target.

**Fix.** Both look up the commit record in the home site's log or archive. If the log has been trimmed past it, the feed
fails and asks for a new scan.

**Cost.** One pass over the home site's retained log for each such decision.

**Tests.** tests/cluster/backup/test_feed_resume.py. The restore's part has no test.
