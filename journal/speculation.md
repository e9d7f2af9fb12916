# Speculative statements

**Problem.** A booking that is sent statement by statement pays a round trip for each remote statement, and holds its
locks meanwhile: 3,901/s for `statements` and 2,604/s for `orm` in 0.2.0, against 16,000/s as one batch.

## Decisions

**At the home leader, as deferred operations.** The row cache already ran operations at the coordinator and sent them later
with their expected results. Speculation fills the same buffer from the mirrors, so validation, lock order, ranks and the
commit round needed no new code. The leader is also the only node that knows every commit of its site, and that always has
mirrors. The cost is one more message to the leader for each statement, and CPU time on its replica thread. Running on the
gateway's thread was not built: it needs mirrors on every node, and the recent writes there.

**"Could change the result" is decided by running the operation again.** Operations are opaque. Refusing every row with a
pending change would refuse a large share of the `UPDATE`s of the wagon pool, although `UPDATE 1` cannot change. So an
operation runs once for each combination of possible values. A reservation checks an interval instead, because a popular
slot has dozens of pending deltas. With this, 1 of 268,161 rounds of `statements` was refused for a pending change.

**Every newer change that is known counts as pending,** not only those that safety requires (prepares with a vote up to the
timestamp, and the home site's commits). The others would fail the validation a round trip later.

**Votes carry their writes.** The alternative was to wait until each mirror has the prepares of the home site's
acknowledged commits. They trail the votes by the publishing interval, so nearly every transaction would wait about 10 ms
of its 115. Not measured. Votes carry writes only for a minute after a statement last tried to speculate.

**Negative results are confirmed twice over.** An operation that fails or has no rows goes to its site, which gives the
true answer. But a join, a foreign key or `RAISE` can derive a negative result at the gateway from positive ones. The
scheduler then validates the transaction before it reports that.

**A transaction that speculated and only read is validated under shared locks,** not on a snapshot as designed. Reads
speculate only if the `WritePredictor` expects a write, so this is rare, and read-only work keeps its guarantee of no aborts
for changed rows.

## Failures

- The simulation found one defect: a cancel within a savepoint also interrupted the requests that validated earlier statements,
  so `ROLLBACK TO` failed with 25P02. The first fix exempted only the preliminary round. That was too narrow: a site without a part
  validates in the client's own round. Requests without a part are now never interrupted.
- `SKIP LOCKED` and `NOWAIT` have default implementations in `kv::TransactionView` that ignore locks, so they would have
  speculated silently. A new method of that interface needs a decision in `SpeculativeView`.
- Random seeds did not catch a leader that skips its confirmation, so it has a scripted race. They did not catch a new leader that
  ignores the commits of earlier terms either, and that needs a handover that is faster than a delayed change stream. It has a
  scripted race too, and the planted defect `race_earlier_term_votes`.

## Measurements

One machine with 32 cores runs 8 x 3 nodes, the clients and the delay proxy: 4 million rows a site, 300 clients a site (200 for
`corridor`), 10 s after 4 s of warm-up. Each figure is one run, so differences under 10% mean little. Every run's data was correct.

| Commits/s | Not mirrored | Mirrored | + indexes built by a worker | + `node.gateway_threads=3` | Target |
|---|---|---|---|---|---|
| `statements` | 3,873 | 11,095 and 9,771 | 11,517 and 9,825 | 11,676 | 14,000 |
| The same offered at 12,000/s (p99) | | 9,605 (2.8 s) | 10,246 (2.2 s) | | p99 of 450 ms |
| `orm --pool-scale 10` | | 6,480 | 6,973 | 8,076 | 14,000 |
| `orm` | 4,461 | 5,105 | 5,651 | 5,794 | 8,200 |
| `upgrade` | | | 5,151 | | 8,200 |
| `corridor` | | 8,932 | 8,949 | | 9,500 |

Every target is missed. The lower `statements` figures are from clusters that had run other workloads before; why is not known.

- **`statements` is limited by CPU time, not by the protocol.** No validation failed, and under 0.1% of the rounds were refused. The median is about
  200 ms instead of 115, because each of 8 statements queues at the leader's replica thread, which is about 80% busy, and at the node's only SQL thread.
- In a profile before both optimizations, speculation took 43% of the replica thread: 22% for row reads and 14% for conflicts, with 11% for decoding
  versions. Caching version rows was not measured by itself. Building the indexes on a worker gains 0 to 10%, and costs about a core in all.
- **`orm` is also limited by contention.** 18% of the transactions that speculated failed their validation, and another 14% met a pending change and took
  locks for all of their remaining statements.

**Next.** Run speculative rounds off the replica thread: they need only the snapshot, `RecentWrites` and the transaction's own writes. That also keeps a row
that is not in memory from blocking the thread, which was not tried at 40 million rows. Then resume speculation after a locked read.
