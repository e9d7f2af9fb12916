# BUG-62: retries starve through a pool, or after pg_current_xact_id()

**Found by** an independent tester (a model).

**How it showed.** Beside four clients of one row, a booking with an identity key had no commit in 118 to 276 attempts over 35 s. It began with
`pg_current_xact_id()`, or used another connection for each retry. The simulation had shown the second case in 7 of 24,360 seeds, and commit d4708e2 then
narrowed the promise instead of fixing it.

**Cause.** An attempt that `RetryTracker` did not match had no age, and timed out in every queue that was longer than its timeout.

- A generated key matched nothing on another connection, and a first round without operations matched nothing on any.
- One record held each age, and could be lost. Three seeds were traced at b6757cc, with `--mirrors --progress-clients`:

| Seed | The age started again |
|---|---|
| 710800007 | Twice right after a 40001 from the gateway, which reached the coordinator as a rollback. It never passed 5 s in a wait of 19 s |
| 710680039 | At 29 s and at 34 s, after an attempt diverged in its 11th round. The following ones were aborted earlier, could not match, and made a new record |
| 710620003 | Repeatedly, among records of clients with the same first statement. None passed 7 s in a wait of 22 s |

**Fix.** `StarvationTracker` keeps ages for patterns of statements and keys, not for transactions ([rules](../../docs/contention.md#retries-that-are-not-recognized)).
An attempt shares an age without claiming it, and an abort never lowers one. The coordinator uses it for priority, and each node to end speculation and snapshots.

- A rank can now rise in any round, so a `RankNotice` tells the sites that know a lower one.
- A signature begins with the first operation. A gateway's retryable error is no longer a rollback.
- The unreleased changes to `RetryTracker` were taken from 344e2b7. Chiefly, a pool's next transaction no longer passes for the aborted one.
  That was the likely cause of the slow bookings in groups that share a tariff.
- A row's suspension from speculation is remembered for 8 times the failed attempt, so it grows for a slow client that takes turns on several nodes.

**What failed.** The first version ranked a pattern by its first abort. Patterns that a finished transaction left behind then aged too, and new transactions
overtook those that had really waited: 2 of fewer than 200 seeds failed. The other variants ran without faults and other clients. These are the transfers,
of 5,000 to 6,000 in 20 mirrored seeds, that took over 50% and 70% of the simulation's bound:

| Variant | Over 50% | Over 70% |
|---|---|---|
| Every retry on its own connection, constant keys | 1 | 0 |
| Ages count only attempts and short backoffs | 17 | 4 |
| That, and a diverged attempt gives its record up | 20 | 3 |
| That, and a waiter with priority and no locks never has the short timeout | 15 | 1 |
| That, and `RetryTracker` too counts only short backoffs | 10 | 1 |
| Chosen: the last, and abandoned patterns are reset (per 20 of 40 seeds) | 8 | 0 |

Letting a rank fall again, and leaving 3/4 of an age to concurrent attempts at a commit, gained nothing. Random priorities were rejected on paper: they
would make the victim of every deadlock random.

**What remains.** Attempts that are equal up to their abort share one age, which the first commit resets. The other then waits for the queue again, so its wait has a geometric
tail. One of 400 seeds with generated keys passed the bound for strict order in that way, and those seeds have twice the bound. Seeds without generated keys keep the
old bound, with more clients that reconnect than before. A range update or `LOCK IN SHARE MODE` can still lose its first attempts under load.

**Checked.** The 25,000 fresh seeds 950000001 to 950025000 of `simulate --mirrors --progress-clients` passed at 13a2ec80, against an old failure rate of 1 in 3,500.
The later fixes of BUG-358, 387 and 416 change the transaction layer too, and those seeds were not repeated after them. Of 4,000 seeds at 7996f181, seed 940002294 was killed, presumably at the harness's CPU limit.
It passes in 78 s with `--skip-invariants`. A profile showed its mirrors saving checkpoints without a pause, which only the simulation's `checkpoint_log_bytes=0` allows.
Without the patterns' ages, seed 9 already starves.

On real processes, 400 clients booked two of 60 mirrored rows at 3 sites, on an overloaded machine, and every booking committed. The slowest took 33 s with constant keys on one connection,
and 54 to 66 s with an identity key or new connections. The likely cause, which was not traced, is that the clients' pauses of 1 to 2 s count only in part, or end a weak match.
With 400 clients on 60 rows of 2 sites in the simulation, the four kinds took at most 6.9 to 9.6 s.

An independent reviewer (a model) checked the doubled bound. In 550 seeds with generated keys, no transfer exceeded even the earlier one, and `progress_no_pattern_age` still failed 10 of 40.
The earlier bound applies to half of the seeds, so CI runs twice as many.

**Cost.** 8 bytes a statement to the leader, about 12 hash lookups a statement while the site has recent aborts, and two tables of at most 6 MiB a node.
`simulate_tuning scale=0.1 seconds=40 warmup=15 seed=101 mode=off`, which has no cost for that CPU time. Commits/s, and in brackets the slowest booking in seconds:

| Workload | Before | After |
|---|---|---|
| `contended` | 2,192 (4.3) | 2,192 (4.3) |
| `interactive` | 1,074 (6.2) | 1,097 (7.6) |
| `sale` | 5,793 (4.7) | 5,894 (5.3) |
| `corridor`, mirrored | 8,886 (10.4) | 10,096 (7.0) |
| `trains`, mirrored | 5,232 (18.7) | 5,275 (12.5) |
| Shape 2 | 8,968 (1.7) | 8,968 (1.7) |
| Shape 18 | 2,084 (11.5) | 2,176 (4.5) |
| Shape 2020 | 5,172 (15.6) | 6,169 (9.2) |
| Shape 2030, an overloaded group | 1,559 (25.9) | 1,546 (24.6) |
| Shape 3006 | 2,535 (31.9) | 7,709 (3.1) |
| Shape 3010 | 2,892 (31.8) | 3,699 (3.6) |

On real processes only the whole release was measured against 0.3.0: `booking` lost 5%, `contended` 1% and `corridor` 9% ([figures](../cost_of_0_3_1.md)). This fix's share is not known.

**Tests.** `tests/cluster/transactions/test_retry_starvation.py`, `tests/unit/simulation/starvation_test.cc`, `tests/unit/txn/starvation_tracker_test.cc`, and
`simulate --progress-clients` with the planted defect `progress_no_pattern_age`.

## Still open

At b8dd0b2c, `simulate --progress-clients --seeds 1002029:1002029` reports `starvation`: 3 sites, 160 ms apart, with 30 ms disks and a first lock timeout of 5 ms.
A transfer that reconnected for each retry committed after 26.8 s and 31 aborts, against a bound of 26.7 s. Three other clients committed four transfers each meanwhile.

The seed still failed at 55f51991 (K-31), and a trace of each attempt's rank refuted the guess that reconnecting loses the age. All 31 retries were recognized, with their whole age.
They lost to *younger* transfers that had borrowed the age of a pattern. Most transfers that committed in its last 20 s had started after it, and ranked as up to 25 s older than they were.
Some borrowed from the starving transfer itself, and tied with it. Why those patterns outlived the commits of their sites was not traced.

The likely fix is to rank a borrowed age behind any recognized one. That would reverse the guarantee for unrecognized retries, so it needs the 25,000 seeds and the workloads above, and was not tried.
Most changes of the code give the seed another run, so no test keeps it.
