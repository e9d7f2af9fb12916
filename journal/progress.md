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
