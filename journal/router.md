# One router at the gateway

**Problem.** At e16a5e8 any of a dozen ordinary statements ended speculation for its whole transaction, and each speculative statement
visited the leader's replica thread, which was 80 to 90% busy. Seven execution paths were chosen in five classes.
`journal/speculation.md` describes that design.

## Decisions

**The timestamp may move in both directions.** The design advances one timestamp r after each locked round, and has separate rules for
home rows, locked rows and a newer closed timestamp. Freshness turned out not to depend on r at all: a new result must be the same
with every later change that a fresh copy knows. So the only invariant is that *some* timestamp makes all results true, and one search over
three candidates (the last, that of the locks, the newest closed) replaces those rules. Proving earlier results after a locked round is the same
search with an empty round.

**No leases at the gateway.** The design lets r advance within the leases. That is unsafe here: the coordinator can abort an idle transaction and
release its locks before the lease ends, and the gateway may not know yet. Locks count only up to the timestamp of the last reply. Above it
a locked result is proven on the mirror like any other.

**Read positions replace the writes in votes.** A follower cannot know the remote writes of its site's commits. But the prepare of each is in the
other site's stream, at most one publishing interval behind its vote. The leader now names the last acknowledged vote of each site, and the gateway
waits until its mirror has closed that. That deleted `RecentWrites` and a copy of every write in every vote. The same position serves
single reads of home rows on any node, which deleted `FollowerReads`. `MirrorReads` remains, for a standby follower whose mirror has no history
while its source is cut off.

**Savepoints travel as several parts of one request.** Markers between the operations of one part were the alternative. A part takes its reservations
before it runs anything, so an undo in its middle would have needed a second kind of undo log. Savepoints that nothing can roll back are dropped, so
the usual booking is still one part, locked in key order.

**Errors are never expected results.** They always go to their site, so a site compares only successes.

**Each column is a choice of its own.** Subsets of whole pending updates miss a case: an undecided update of (a, b) can win a and lose b to a visible commit.

**Coroutines, not steps.** The old gateway had 4 modes, 7 steps and 6 booleans. The modes remain an explicit enumeration; the steps are now the
positions in four short coroutines. A transaction of one batch bypasses them.

## Variants

`simulate_tuning mirrored=1 mode=off scale=0.1`, one seed, 12 to 15 s, before locks by column. Commits/s. In the first two columns each statement costs ten times its CPU
time, which adds about 2.5 ms of latency; the others have `cpu_scale=0.1`.

| Variant | `orm` | `trains` | `orm` | `corridor` | `sale` |
|---|---|---|---|---|---|
| As built | 8,367 | 4,609 | 11,978 | 10,580 | 4,985 |
| Earlier results run under locks in every remote round | 8,441 | 4,297 | | | |
| The same in home rounds too | 8,424 | 4,474 | | | |
| Heartbeats move the clock by the one-way delay | 8,367 | 4,609 | | | |
| Wait up to 120 ms for a pending change's decision instead of locking | 8,370 | 4,566 | | | |
| No suspension of a row after a failure | 8,347 | 4,799 | | | |
| Speculate through four failures, not two | | | 12,625 | 10,572 | 4,795 |
| Both of the last two | 8,329 | 5,216 | 13,165 | 10,418 | 5,205 |

Proving on the mirrors is as fast as locking on `orm` and 7% faster on `trains`, and keeps the cost rule for home statements. I expected waiting for the decision
to win, since it is half a round trip on average; it does not, because all waiters then collide. Speculating for longer gains up to 13%, but raised the slowest `corridor`
booking from 3.6 to 6.3 s, so the design's two failures stay. Each variant was a condition of one to three lines in `current_rounds.cc`, `routed_transaction.cc` or `leader.cc`, and none was kept.

## Failures

- The generator found no wrong result, but two breaches of the cost rule. A home statement that was certain to fail first waited 85 ms for the mirrors to close
  the timestamp of an earlier lock. And `SKIP LOCKED` could not be replayed on rows that the transaction held by a range lock.
- Fault seeds 128, 168 and 172 aborted a node: a timestamp that a long read holds is "readable", but lacks the later commits that speculation needs.
- The simulated rolling upgrade aborted on every seed, because no list existed under cluster version 2.
- The stale read that was 15.6 s old came from extrapolating the logical clock to before the term. An age is now measured only by samples of the current term, or by a
  mirror's own arrival times.

## TPC-C's New-Order

A pgbench script of its 45 statements, with 10 clients on one warehouse at another site, 100 ms away, and no other transaction type. One run of 15 s each on a busy machine.

| | Mean | Retries a commit |
|---|---|---|
| As designed: a suspension for each row, and no speculation after two failures | 556 and 761 ms | 0.6 and 1.0 |
| A `FOR UPDATE` that this node has sent counts as a pending change | 408 ms | 1.0 |
| The same without suspensions | 397 ms | 0.9 |
| Two failures lock only the statement that failed | 380 ms | 0.9 |
| The same with `lock_timeout = 1500` | 368 ms | 0.03 |

A lock that is held but not prepared is in no mirror, so a speculating client queued behind it only to fail. And a retry that stopped speculating held its
district for 30 round trips. What remains is the queue: whoever reads the next order number holds the district for two round trips, and ten clients share ten districts.
The retries are lock timeouts in that queue, and cost 3%.

In the whole mix, a write that this node has sent also counts as a pending change, if its statement keeps failing (`f2e6d90e`). On a busy machine, that halved the failed validations at COMMIT, from 538 to 293 in 12 s, in one run each.
**It has no measurable effect on the rate or the p99.** These runs alternated on a 32-core machine: `wholesale --mirrored --clients 60 --rows-per-site 78000 --warmup 5 --seconds 15`, with a ceiling of about 4,680/s.

| | Commits/s | p99, ms | Retries a commit | Server CPU a commit, us |
|---|---|---|---|---|
| Its parent, `c9c71baa` | 2,592, 2,565, 1,726 | 1,001, 1,010, 1,511 | 1.03, 1.07, 0.40 | 6,674, 6,807, 7,440 |
| `2c7e3195`, with no other change to the router | 2,468, 2,634, 2,349 | 985, 919, 1,029 | 0.96, 0.07, 0.09 | 6,798, 6,102, 6,295 |

The host was busy during the third run of each, and possibly during the others of `2c7e3195`. Two of its runs had far fewer retries, but the first did not, and the cause of that difference is unknown.

## One machine

With all 24 nodes and 2,400 clients on 32 cores, `statements` commits about 10,000/s and `service` 6,200 to 7,000. The machine has no idle time.
The SQL threads take 10 cores, or 85 to 95 us a statement, and the replica threads 5.4, down from 8. On separate machines the same code commits
about 13,000/s of either, with about one busy core a node.

I tried to pace the gateway's turns, so that each would serve more statements. It lost: `statements` 8,741 to 9,547/s with 0.17 to 0.21 retries a commit, and
`procedure` 5,358 to 6,260/s against up to 14,066. The attempt and its revert are in the history.

## Found by independent checks

| Defect | Cause | Found by |
|---|---|---|
| A refused `NOWAIT` returned an earlier statement's result. With COMMIT in its batch, an acknowledged update was lost | Two early exits of a part skipped the removal of validated results | Reading the code |
| A range read in a block hung for 25 s | Two row counts shared one flag, and restarted each other | 89 of 15,520 fresh `--generated` seeds |
| A node aborted on an error in a snapshot, after a speculated subquery | The session still asked for validation | Reading |
| A node could abort after a cancel of `pg_current_xact_id()` in a savepoint | Its outstanding round was destroyed. Traced only; no test reaches it | Reading |
| The server's repetition ran `set_config()` twice | It counted only results as effects. Such a call, or an advisory lock, now gives 40001 instead | Reading |
| `CREATE INDEX` on an expression sometimes crashed | An expression's number indexed the table's columns. One sibling is now refused | One run of the dump test |
