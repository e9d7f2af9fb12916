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

## Open

- Binary `COPY TO` frames a row much as `DataRow` does, in separate code.
- Only tests call `LockTable::get_held_locks` and `get_waiting_request`.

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
simulation keeps its share of slow workers. `docs/guarantees.md` still lists 68 to 78% against the new 90% target.
