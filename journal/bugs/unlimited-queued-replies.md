# The results of commits had no limit while they waited for the log or an SQL thread

**Found by** an independent tester (a model), as the remainder of BUG-64.

**How it showed.** A burst of clients that sent a write and a 40 MB read took a node past 3.5 GB. A follower with stalled SQL threads grew by twice the size of each commit's results.

**Cause.** A leader delayed new scans while replies were queued, but did not count the results in its log. The 64 scans that it had admitted already then added theirs, whatever the backlog.
A follower takes a commit's results both from the leader and from its log, and nothing that it queues slows the leader.

**Fix.** One limit, at the two points where results can still be refused.

| Point | Over the limit | Rejected alternative |
|---|---|---|
| The coordinator, when a round has its results. It counts those in the log and those queued for the gateway's node | 40001, which is true because nothing is logged yet | Waiting: the results are in memory already |
| `ReplyBudget`, before a reply is queued for an SQL thread. It keeps one copy of each | The reply loses its results. After a commit round the connection ends with 40003 | Stopping the follower's log: one stalled thread would stall its reads and its site's majority. A file: the replica thread must not block |

A gateway that has timed out holds a 40001, which it reports if the leader confirms an abort. So a reply without its results has a code of its own, which replaces that error.

**Measurements.** One run each, on an overloaded machine.

| Case | 0.3.1 | Now |
|---|---|---|
| 60 commits of 2 MiB for a stalled follower, limit 32 MiB: its growth | 336 and 345 MiB | 86 MiB. 15 clients got their results, 44 got 40003 and one 40001 |
| 100 simultaneous writes with a read of 40 MB, defaults: peak | 3,283 MiB | 2,748 MiB. 34 got 40001 |

**Cost.** A burst of large results that used to commit slowly now has retries. Replies up to 256 KiB are not counted, so that bookings touch no shared counter; the limit on connections bounds them.
A leader's and a follower's `CommitReplyCache` keep their own limit.

**Wrong guess.** A stalled disk with one worker thread showed no growth in 0.3.1: an overloaded log already delays scans. Only scans that start together exceed that.

**Tests.** `tests/cluster/limits/test_reply_memory.py`, `tests/unit/node/reply_budget_test.cc`.
