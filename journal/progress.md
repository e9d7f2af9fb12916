# Progress under contention

## Problem

On `sale`, `corridor` and `trains`, 0.2.0 fell to 300 to 1,000 commits/s, and some bookings were retried for the
whole run. A timeout ends a deadlock, but the retry meets the same rivals with the same chances.
`docs/contention.md` describes the result. Simulated figures are from `simulate_tuning`, one seed, and have no CPU cost.

## Where it lives

Retries are recognized at the coordinator, not at the gateway: only the site's leader sees a pool's other
connections, on other threads and nodes. The backoff moved there with it. The price is that ages restart in a failover.

Rows are served at home by running the same operation against a view of the rows in the site's last reply. Each reply
replaces all of them, so savepoints and range updates need no invalidation. Deferred operations run again at their site,
reads included: the results are compared, and the upgrade predictor still sees the reads.

## What each mechanism gains

Simulated, `scale=0.2 seconds=40 warmup=15`, tuner on. Commits/s, and in brackets the slowest booking in seconds.
Local deadlock detection is on in every row.

| Mechanisms | `trains` | `sale` | `corridor` | `upgrade` | `interactive` | `contended` |
|---|---|---|---|---|---|---|
| None | 1,439 (37) | 913 (40) | 2,579 (36) | 2,862 (6.0) | 1,065 (20) | 3,888 (6.1) |
| Priority alone | 1,929 (5.2) | 5,850 (8.7) | 7,295 (3.9) | 2,902 (4.0) | 1,144 (6.8) | 3,842 (2.0) |
| Remembered locks alone | 1,913 (15) | 5,177 (20) | 2,253 (34) | 2,757 (5.5) | 853 (18) | 3,888 (6.1) |
| Learned upgrades alone | 1,439 (37) | 913 (40) | 7,717 (5.6) | 2,885 (7.3) | 1,065 (20) | 3,888 (6.1) |
| Rows at home alone | 1,488 (40) | 913 (40) | 2,579 (36) | 4,887 (4.0) | 1,038 (19) | 3,888 (6.1) |
| All | 3,270 (4.2) | 6,358 (4.8) | 7,694 (2.6) | 5,131 (2.0) | 1,212 (7.5) | 3,826 (1.9) |
| All but priority | 3,258 (11) | 5,918 (16) | 7,664 (8.6) | 5,113 (2.9) | 1,217 (15) | 3,781 (3.9) |
| All but remembered locks | 3,148 (13) | 5,916 (7.1) | 7,798 (2.0) | 5,050 (2.2) | 1,136 (6.5) | 3,826 (1.9) |
| All but learned upgrades | 3,270 (4.2) | 6,358 (4.8) | 5,889 (6.8) | 4,966 (2.7) | 1,212 (7.5) | 3,826 (1.9) |
| All but rows at home | 1,927 (6.2) | 5,897 (8.7) | 7,694 (2.6) | 2,816 (5.5) | 889 (9.2) | 3,826 (1.9) |
| All but timeout notices | 3,284 (3.7) | 6,277 (5.5) | 7,730 (3.0) | 5,131 (1.9) | 1,207 (5.9) | 3,842 (2.0) |

Timeout notices gain no throughput. They exist so that a deadlock of two has one victim. A grace period for the older
transaction was rejected on paper: it only moves the window in which both abort.

The priority age trades `contended`'s rate against its p99: 3,803/s and 1.15 s at 0 ms, 3,852 and 1.11 s at 300 ms,
3,900 and 1.22 s at 600 ms, and 4,010 and 1.39 s at 1 s (the last on an earlier commit).

Over 20 simulated minutes (`scale=0.125`), the first and last twelfth were 3,249 and 3,296 for `trains`, 6,387 and 6,346
for `sale`, and 7,688 and 7,745 for `corridor`. This was not run on real processes.

## Remembered locks did harm at first

Requesting all of them in every retry's first round cut `shape:2` from 7,988 to 347 and `statements` from 3,275 to 2,479.

- The first guess was waiting while holding many locks. Limiting it to later retries, to the oldest few, or to quiet
  sites reduced the harm, but even one such retry a site collapsed `shape:2`.
- A trace showed waiters blocked by their own rank. An unrelated transaction with the same first statement had been taken
  for the retry, and locked its rows. Session ids were not yet sent, which made that common. Now only the aborted session
  uses the locks in its first round; another needs a matching second round.
- Locks of the last round save no round trip, and were held longer: `shape:2` 4,611 with them, 7,939 without.
- On real processes, first round for every retry against only from the third: `sale` 5,128 and 4,910, `trains` 2,830 and
  2,735, but `upgrade` 3,588 and 3,792 (one run each, two clusters on the machine). Hence the first round only for two sites.
- It also needs several retries at the site. One thread that drives two connections blocks itself when a first statement
  takes the locks of the second.

They still cost 6% on `shape:4` (three independent rows, with think time).

## Ranks that leaked

On `shape:18` every transaction first reads a tariff. An old rank passed from one look-alike to the next, and a tariff's
writer waited 24 s behind it. After a divergence, a claim must now match as many rounds, and a first round that is known to
be common claims nothing on another session. The slowest booking fell to 11 s.

That departs from the rule that a rank is fixed before the first lock: such a retry gets its rank in its second round. Sites
that know the old rank may extend a wait for it, which the 2 s limit bounds.

On a hot row with identical transactions, a client's next transaction took the rank of another's abort, and clients had 1 to 6
commits. Another session now starts 25 ms after the abort, and loses the rank if the owner has retried by then.

## One site

sysbench `oltp_read_write`, 10,000 rows, transactions/s on a busy machine, so only the trend counts:

| Retry after a local deadlock | 1 thread | 4 | 16 | 64 | Slowest at 64 |
|---|---|---|---|---|---|
| At once | 121 | 123 | 72 | 20 | 8.1 s |
| Exponential backoff, to 500 ms | 119 | 122 | 100 | 80 | 3.4 s |
| One at a time, oldest first (chosen) | 100 | 78 | 104 | 140 | 0.9 s |

## Real processes

8 sites of 3 nodes on one 32-core EPYC VM, default settings, 400,000 rows a site, from 60 to 120 s. One run each. Every
acknowledged booking was stored whole.

| Workload | Clients a site | Commits/s | p50 | p99 | Slowest |
|---|---|---|---|---|---|
| `sale` | 200 | 5,155 | 223 ms | 2.4 s | 28 s |
| `corridor` | 200 | 6,701 | 227 ms | 0.64 s | 4.3 s |
| `trains` | 200 | 2,907 | 557 ms | 1.4 s | 4.8 s |
| `upgrade` | 300 | 4,313 | 521 ms | 1.4 s | 3.2 s |
| `contended` | 200 | 3,545 | 411 ms | 1.2 s | 2.1 s |
| `interactive` | 200 | 1,066 | 1.3 s | 4.7 s | 9.8 s |

The gap to the simulation is latency, not conflicts: medians are 15 to 20% higher. Each statement waited for a
confirmation of leadership, which shared the 3 ms interval of log flushes. Starting one at once when none is in flight gave
4,372 to 4,583 on `upgrade` and 6,558 to 6,825 on `corridor` (12 s each). A flush interval of 1 ms gave 4,543 and 6,708.
Next would be one confirmation for a transaction instead of each statement, and small scans without a worker thread.

`sale` misses its target of 12 s for the slowest booking. A real retry reads the clock again and follows the sale to its new
slots, so the queue on the most popular ones never drains. With that, and 15% longer round trips, the simulation gives 10 and
17 s. Two later changes (no takeover after two retries on one session; locks remembered again after a move) give 7 and 13 s
there, and were not measured on real processes.

## Found by the starvation check

In seed 169 a shared lock outlived its client, whose node had lost the leader for a moment. A rollback was sent only once,
so a lost one left its locks until the 25 s deadline. The gateway now repeats it until it is answered.

## Retries on new connections: a rewrite, later reverted

Clients that reconnect for each retry starved in 7 of 24,360 seeds. The tracker had one entry for each aborted transaction, which a
mistaken claim could take away, and rules that refused other sessions (common first rounds; two retries on one session). An abort
that the gateway decided also reached the coordinator as a rollback, which ended the age. Now an abort leaves the age with the session and in a record of
its keys, a claim with other keys only borrows it, and the gateway says that a retry follows. Both refusal rules are deleted, and their three unit tests
were rewritten to assert that the real retry keeps its age.

In half of the seeds every progress client now reconnects, and in half they back off. With `--skip-invariants`, 1,701 seeds passed, and 200 with `--mirrors`.
At the old failure rate that is too few to show the fix, and the old tracker was not run against the new clients. The changed clients give the seven seeds other histories.

## Mirrored `corridor`: first experiments

It looks like a limit of capacity on the two most popular corridors. Traces show three kinds of waste:

- A retry holds its remembered locks, but its remote scan is suspended from speculation, so it holds them for three round trips instead of two.
- Aborted retries count as "did not upgrade", so the learned upgrade ends, and the retries deadlock within a site.
- A retry that is far back in one queue takes its other site's locks in every attempt.

`simulate_tuning workload=corridor mirrored=1 scale=0.1 cpu_scale=0.1 seconds=90 warmup=30`, with bookings of unpopular rows replaced by a sleep of 110 ms.
Commits/s, and in brackets the slowest booking in seconds. `trains` is mirrored, one seed, 60 s.

| Variant, cumulative | Seed 1 | Seed 2 | Seed 3 | `trains` |
|---|---|---|---|---|
| The new tracker | 8,927 (9.1) | 8,800 (9.9) | 8,496 (11.7) | 6,250 (10.8) |
| Locked ranges are read on the mirror; lost conflicts do not count against an upgrade | 10,063 (7.0) | 8,971 (11.9) | 9,138 (9.0) | 6,357 (13.0) |
| After a timeout, a retry with locks at home and one other site waits at the contended site first | 10,164 (7.7) | 8,361 (14.8) | 9,410 (8.1) | 5,924 (12.9) |
| It keeps its remembered locks if that wait times out | 10,649 (5.7) | 9,254 (12.0) | 9,959 (8.8) | |

The last lets a retry wait without bound for a lock that it no longer needs. Reading on the mirror alone gave 10,290 and 8,809 on seeds 1 and 2.
These gained nothing consistent: remembering the locks of a failed validation, merging a round's range and row locks, no suspensions, and a 1 ms timeout for validations.
No variant reaches 6 s for the slowest booking on every seed.

## The rewritten tracker was reverted

From `b6757cc` to `4d382d6`, four generated shapes lost throughput with the tuner off. All read a common tariff first, and retry on another connection.
`simulate_tuning scale=0.1 seconds=120 warmup=60 seed=101 mode=off workload=shape:N`, commits/s:

| Shape | Before | After | An attempted fix, not kept |
|---|---|---|---|
| 3006 | 2,275 | 504 | 718 |
| 3010 | 2,936 | 1,809 | 2,096 |
| 3029 | 1,701 | 1,078 | 870 |
| 3005, `timeouts=25` | 5,130 | 2,539 | 3,403 |

It was not bisected. The likely cause is the deleted rule that a common first round claims nothing: unrelated transactions now get an old retry's rank.
The shapes were not run before the rewrite landed, and the three rewritten unit tests had no independent review. `4985772`, `527e472` and `4d382d6` were reverted.

## Retries in a pool

Even with the restored tracker, shape 3006 had a booking of 117 s. The same shape with retries on their own connection committed 7,935/s, against 1,976/s in
a pool, so the tracker was the cause. Its slowest bookings timed out on rows that they never named. A pool hands the aborted connection to another transaction,
which reads the same tariff first. That matched "the same session and keys", so it requested the other's remembered locks, and its own abort overwrote the record.
`CommonFirstRounds` now learns, for each common first round, whether its retries change sessions. If most do, the session proves nothing.

Four smaller causes were fixed first, together:

- An abort that the gateway decided reached the coordinator as a rollback, which ended the age.
- An attempt whose keys had diverged took the record with it when it was aborted. It now gets its own, and the old one stays.
- A record expired 2 s after a wrong match, or after 10 s of aborts in a common first round.
- Only three rounds were indexed, so a record was lost for good once a wrong match diverged in its fourth.

`scale=0.1 seconds=120 warmup=60 seed=101 mode=off`, commits/s, and in brackets the slowest booking in seconds:

| Shape | Restored tracker | The four fixes | Final, with all changes below |
|---|---|---|---|
| 3006 | 2,355 (117) | 2,332 (55) | 7,890 (3.6) |
| 3010 | 3,049 (24) | 2,982 (34) | 3,780 (3.6) |
| 3029 | 1,753 (69) | 1,879 (46) | 2,379 (3.6) |
| 3005, `timeouts=25` | 5,090 (7.2) | 5,148 (4.1) | 5,275 (1.9) |
| 18 | 2,097 (16) | 2,103 (27) | 2,219 (4.8) |
| 3007, a pool on one overloaded group | 3,256 (19) | | 3,256 (21); 12.6 s without a pool |
| 4005 | 1,952 (11) | | 1,913 (11) |
| 2 | 8,553 (2.3) | | 8,178 (2.9) |

Shapes 4, 3001 to 3004, 3008 and 3009 changed by at most 1%. Shape 2 changed by +1 and -1% on two other seeds.

**The first detection was too eager.** A changed session counted four times, and a retry took the oldest record with its keys. On shape 4005, which has
no pool but a popular first row, two chance matches switched the session off. Clients then took each other's records, which kept it off, and a booking took 85 s.
Now both cases count once, and a second round looks for its own session's record first.

**How much age is still lost.** A temporary oracle compared each abort's age with the client's own, in 100 seeds of progress clients without faults. Among aborts of
transfers older than 5 s on new connections, 13% lacked over 4 s with the restored tracker, and 25% after the pool's first detection. In the two traces that were read, the attempt was in a round
that it shared with others, or had left a stale record for one of its own. Transfers on new connections that took over 30 s went from 19 to 13 (others: 7 to 3).
That is no proof: transactions with the same keys stay interchangeable, and only have equal chances.

The progress clients are harsher than before: in half of the seeds all reconnect, and in half they back off. With `--skip-invariants`, **1 of 3,000 fresh seeds still reports `starvation`**, and 0 of 500 with `--mirrors`.
That is seed 6099, on the tree of `9cf0958` before its last rebase. A reconnecting transfer of all rows committed just past its bound of 49 s, after about 58 attempts, while the other clients committed 2 or 3 transfers each.
Two of them shared its first statement at times. Whether it lost its age was not traced. The old rate was 1 in 3,500 with milder clients, so these seeds do not show an improvement; the shapes do.
The seven old seeds pass, but have other histories now.

## Mirrored `corridor`: the capacity of one corridor

The oldest does go first: the slowest bookings of a trace all needed one site of the most popular corridor, and waited behind older ones. At 9,500 bookings/s that corridor must serve 8.8 a second.
Whole runs vary by 8% between seeds, which had hidden the gain of remembering a validation's locks. A run with a single popular corridor (`pool_scale=0.04`) measures its capacity.
That *fell* as its queue grew, which would explain the decay. A retry waited at home for seconds, speculated on the other site's popular range again, and lost its turn at COMMIT.

Bookings a second of that corridor, tuner off, one seed:

| Variant | 48 clients | 120 clients | 80 clients, timeouts of 10 ms |
|---|---|---|---|
| Before | 7.2 | | |
| Locked ranges are read on the mirror; lost conflicts do not count against an upgrade (kept) | 7.7 | 7.9 | |
| And the locks of a validation that timed out are remembered | 9.3 | | |
| And those of one that failed (kept) | 9.6 | 8.9 | 9.4 |
| That, and a timeout in a validation suspends the statement | 9.2 | | 9.4 |
| That, and a retry waits at its contended site first, without other locks | 9.4 | 9.3 | 12.5 |

The last is the way beyond 9.5 a second, which is about what strict order allows. Without mirrors it gave 9.1 against 5.7, and 4 to 8% on whole runs of `corridor`. But it gained nothing on whole mirrored runs,
and cost `trains` 3%. It is on the branch `wt-progress-variants2`.

Whole runs, with unpopular bookings replaced by a sleep of 110 ms, tuner off, seeds 1 to 4:

| Variant | Commits/s | Slowest, s |
|---|---|---|
| Before | 8,304, 8,026, 7,365, 8,000 | 9.8, 12.8, 14.6, 12.3 |
| Locked ranges on the mirror, and the upgrade | 7,954, 8,534, 7,559, 8,093 | 8.4, 11.5, 14.3, 11.0 |
| Remembered validations too | 10,370, 9,979, 9,445, 9,617 | 5.5, 8.2, 8.0, 10.1 |

With the tuner on and all changes, 10 minutes gave 11,434/s: 11,720 in the second twelfth and 11,571 in the last. The slowest booking took 8.3 s. The sleep has no CPU cost, so real
processes will commit less. Without it, remembered validations took mirrored `trains` from 5,754 to 6,508, `upgrade` from 9,856 to 10,127, `sale` from 6,219 to 6,307, and `interactive` from 2,162 to 2,124.

## Retry storms at COMMIT

Both cases have 4 sites, mirrors and the default table.

**One exclusive row, and an insert at home** (24 clients). There is no cycle, but every waiter timed out after 150 ms: 5.0 retries a commit. A retry with priority now
asks its other sites, in its timeout notice, whether anybody waits for its locks. If not, it renews its timeout: 1.7 retries, at the same rate.

| Renewal applies | Cost |
|---|---|
| In any round | Shape 3008 lost 5 to 11% on three seeds, mirrored `trains` 7% |
| In the last round | `contended` lost 5% (one seed) |
| In the last round, behind another waiter (chosen) | `contended` lost 3, 0 and 1% |

Not counting the locks of inserts was rejected on paper: it shifts every learned table, and lets a cycle through an insert last a second. Waiting for the row in a round of its own would hold it twice as long.

**A speculated count of a range at all sites, and an update within it** (80 clients). Every COMMIT took the shared lock and then upgraded it: 90 retries a commit, and 4.0 commits/s. A retry whose only round is
its COMMIT now requests its remembered locks first, in the strongest mode: 12.5 retries, and 5.0 commits/s. The transactions all conflict, so the median is still 14 s.
