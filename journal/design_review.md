# Design review

One reading of the product, the tools and most tests, for dependencies, repeated logic, dead code and
names. Three scripts helped: an include graph, a list of functions without callers, and a clone
detector. The detector found nothing real (65 pairs, all enums, constants and message definitions):
every repetition below was written independently, so the copies shared no run of lines.

## Changed

**Cycles.** The libraries were acyclic, but three sets of subdirectories were not.

| Cycle | Now |
| --- | --- |
| `sql/plan` and `sql/ddl` | The session sends each statement to one or the other |
| `cli` and its subdirectories | Commands are on top, and shared code is in `cli/common` |
| `storage` and its subdirectories | Files and threads are in `storage/io`, below `log` and `rows` |

`storage` also included a header of `raft` without linking it. `tests/test_layering.py` now checks
links, cycles and where I/O happens.

**Repeated logic.**

| Copies | Now |
| --- | --- |
| Six weak-pointer guards for callbacks | `base/lifetime.h` |
| Big-endian and ASCII functions in `sql`, `pgwire`, `txn` and tests | `base/big_endian.h`, `base/ascii.h` |
| About 60 times `throw Error(code, fmt::format(...))` | `throw_error` in `base/error.h` |
| File limits, private files, boolean parsing and type OIDs, again in `cli` | The server's versions |
| Two map views, three temporary directories and two callback queues | `tests/support`, `storage/io` |
| Cluster start-up in four tools, and the build in three | `tools/local_cluster.py` |
| Two cluster tests that repeated others | Merged |

**Dead code.** Raw put and erase operations, a scan limit, two type aliases, a second refusal of
`COPY ... WHERE` and three error codes.

**Names.** Metaphors (`Lane`, `strike`, `lose_disk`) and bare verbs (`require`, `reject`, `publish`,
`sweep`, `bind`) became technical terms with a noun.

**Bugs.** `ROLLBACK TO` a savepoint at the start of a transaction dropped its read locks; see
`specification_review.md`. The planted defect `abort_while_pending` no longer applied, and nothing
reported that. It is rewritten (22 of 81 seeds catch it), and the tests now try every patch. A primary key
added by `ALTER TABLE` was recognised only by its default name: a named one allowed a second primary
key, and any allowed `DROP NOT NULL` and was listed as `UNIQUE`. Indexes now record `is_primary`.

## Kept on purpose

- **Two CSV readers.** `COPY` must match PostgreSQL byte for byte on a stream. `interlock import`
  reads whole spreadsheet exports leniently, without copying. One reader would need a flag for each
  difference.
- **Two event loops in tests.** The tuning simulation needs a calendar queue that never allocates;
  the fault simulation needs exact times and arbitrary callbacks.
- **Two fake disks.** Raft's unit tests complete each operation by hand; the simulation's stores
  draw their own delays.
- **Two booking generators.** `interlock demo` must run without Python or pgbench.
- **Exceptions to the layering.** `sql` reads the time zone database, a failed `CHECK` prints, and
  `node/node.cc` assembles `node/monitor`.

## Second round: replication, transactions and locks

An independent reading of the changes since 19adfda to `raft`, `txn`, `site`, `lock`, `node` and `pgwire`.

**One serializability defect.** A participant downgraded the lock of an in-doubt additive change if the
prepared writes *at its own site* were all in the catalog. It could not see the transaction's reads, or its
writes at other sites. One transaction added a column with default 7, set the default to 8 and stored
`count(*)` at another site. A later `INSERT` then got 7, as if it came first, but was not counted, as if it came
second. Now the gateway marks a change that is all of its transaction, and only that is downgraded.

- The marker is the erasure of a catalog key that never has a row. It is in the prepare record, so it survives
  a failover, and 0.1.0 applies it as any other write. A change from a 0.1.0 gateway blocks, as before.
- A flag from the coordinator would not do: it does not know what an operation reads.
- The cost: `BEGIN; ALTER TABLE ... ADD COLUMN ...; COMMIT` blocks its table while in doubt.

**Read, with no defect found.**

- The downgrade: the catalog version stays locked exclusively, so no other change reads a stale descriptor.
  A backfill waits for old-version row locks and reservations, and publishing waits for their version locks.
  A worker that reads the new descriptor fails as stale. A second downgrade does nothing.
- The deferred follower: commits and confirmations still count only acknowledgements.
- Delayed requests: an abort in the same message is handled first, and the duplicate filter refuses the request.
- Suspicion: 0.1.0 sends heartbeats every 250 ms, within the timeout, and ignores `blocking_ids`.
- The prefetcher, yielded rounds, `HolderMap`, the entry index, `WorkerPool` and `UserWatcher`: lifetimes and threads.

**Edits to tests.** `tools/measure_faults` gained a minimum. The dropped-user test accepts a closed connection,
which is now the documented behaviour, and also checks that the new user's password is unchanged. The random
simulation keeps its share of slow workers.

## Third round: before 0.3.0

A model that had written none of it read `txn`, `lock`, `mvcc`, `mirror`, `tuner`, `pgwire`, the benchmark and measuring tools, and the
steps of a change of the topology. A clone detector listed 24 pairs there, of which one was real logic. Reading found the others below.

**One wrong answer.** A replicated table kept its version from the step that made a new site `copying` through its activation. A block with
`interlock.max_staleness` takes the oldest resolved timestamp of all sites. At the new site that could precede the last chunk, and still pass
the version check. Its first reads missed rows in 9 of 24 additions of a site. Activation now changes the version: 0 of 24. Current reads
were never affected, and a speculative one sees the chunks as pending changes. The reading found no other such schedule. It missed
one that the simulation then found: a restarted follower read home rows at its checkpoint's clock bound, which lies in the future.

| Finding | Now |
| --- | --- |
| Bit masks of sites in about 30 files, beside the newer `SiteSet` | `SiteSet` |
| Three copies of the loop that merges changed keys into a scan; two each of the range that a `LIMIT` visited, and of the split key | `kv/row_reads.h` |
| Constants that two roles must agree on, defined in each: the retry timeout, the compared rounds, the hold interval | `txn/protocol.h` |
| Two copies each of the 40P01 error, of a gateway's key, and of the framing of `DataRow` and binary `COPY` | One function each |
| Half of `LockTable` forwarded to a private class, and the other half reached into it | One class, with `wait_graph.cc` and `queue_rules.h` |
| The workspace and three system views lived in files with other jobs | `workspace.h`, `system_views.cc` |
| Requests without a rank, and messages without a send time, which only 0.2.0 sent | Removed |
| Left by earlier designs: the gateway's timed wake-ups, `allows_live_reads()`, `has_read()`, `visit_conflicts()` | Removed |
| Comments that put the participant on the replica thread, the backoff in the gateway, and snapshot executors on followers | Corrected |
| Six tools set up a cluster separately, and four had no handler to stop it after SIGTERM | `tools/measurement.py` |

**Behaviour is unchanged** by that table. 100 seeds in each of seven modes of the simulation print identical counts before and after. In 11
alternating runs on a busy machine, `leader_benchmark` took a median of 72.8 µs a booking before (64.1 to 80.0), and 71.2 after (67.5 to 77.7).

**Kept on purpose.**

- Whole-row locks, `logged_reservations` and `convert_reservations()`. They serve a rolling upgrade from cluster version 2 and stored logs, and are the
  largest special case left. The writing half can go with the next release.
- Commits without a timestamp, in mirrors. A transaction that was in doubt when 0.2.0 stopped is decided without one.
- Two echoes between leaders. The one in heartbeats subtracts the time for which it was held, so it measures a round trip. The one in every message does not, so it
  proves what has arrived.
- `coordinator.cc` and `round_executor.cc`, of about 750 lines. Each is one state machine.
- `RetryTracker` and `StatementHistory` both recognize retries. The gateway must know before it contacts the coordinator.
