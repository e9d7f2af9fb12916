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
