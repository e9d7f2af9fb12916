# Staged loads

**Problem.** `pg_restore` of a million rows failed with 54000, and so did `CREATE TABLE AS` of two million. A parallel `pg_restore` also wraps each `COPY` in `BEGIN; TRUNCATE ONLY t; ... COMMIT`,
so a rule for statements outside a block would not have covered it.

## Where the rows wait

| Option | Result |
|---|---|
| The target's shadow table, as in a rewrite | Writers of the target would copy their rows into it, and get unique violations from rows that may never commit. A second load would have to wait, and `CREATE TABLE AS` has no target |
| **An internal table with a pending change of its own** | The target keeps its version until the end. The rollback of online changes, the search for lost jobs, the wait of a site's removal and the feed's second table all apply unchanged |

The publication runs in the session's transaction and not as the job's last step, because a block can still roll back. It compares only the job's record, as a cancel does, so heartbeats need not stop for it.

A `COPY` of 8 to 64 MiB worked before, also beside other writers. Failing it with 40001 because the table is no longer empty would have broken parallel loaders. So the publication then copies the rows, as that transaction would have.

## Validating what was read

| Option | Result |
|---|---|
| Repeat the reads under locks, as a write after a snapshot does | As long as the query itself |
| The store's `WriteTracker` | Has 64 slots, and counts each large batch as a write to all of them. The load's own chunks would fail it |
| Writers of a source also write a marker | A lock that all bookings share, and a change of every write path, speculation included |
| **An entry in the leader's memory, which the next write erases** | One atomic load for each write. A failover loses it, which is a 40001 |

With a watch the query needs no snapshot for its whole length: rounds at different timestamps read the same rows, or the load fails. So a round can be repeated, and no version is pinned.
A table that is in use cannot be copied this way. That follows from serializability, since the publication is the load's timestamp.

Foreign keys on the staging table would have failed a parent's deletion with 23503 for rows that nobody can see. A watch on the parent's keys lets the deletion win, and the pass is repeated.

## When to stage

A query's size is unknown beforehand, and a transaction succeeds beside writers of its source where a load cannot. So `INSERT` and `CREATE TABLE AS` are staged only after 54000. That wastes up to 64 MiB of work a site, and sequence values.
Switching in the middle would avoid both, but a series or a fragment runs wholly at its site, and encoded operations name the target's version.

## Wrong guesses

- *Every write runs a program.* A declared reservation does not: the participant applies it. The simulation published a stale counter in 4 of its first 24 seeds. `load_reservation_not_watched` plants it again.
- *A load's errors are the statement's.* The session checks each error against the catalog, which the load itself had changed, and turned every 23505 into 40001.

Ignoring a chunk's marker was planted too. It took 451 seeds, because a gateway nearly always learns the outcome of a commit from its own log, so that patch is not kept.

## Speed

CPU time of the gateway's thread for 3 million rows of five columns, on a busy machine:

| Step | µs a row |
|---|---|
| First version: it parsed, converted and inserted the rows | 1.50 |
| Searching with `strcspn`, fields without a copy, UTF-8 by words, and the two plans on workers | 0.86 |
| Parsing the next 2 MiB while a worker converts the last | 0.84, and the worker's 0.45 no longer adds to it |

Bookings beside a load keep 72% of their rate, against a target of 90%, although they share no lock with it. Two chunks at a time still load 365,000 rows a second at the home site, so that limit hardly slows it.
Why the bookings lose so much is not known: their clients wait for each commit, so 45 ms more in the log or on the replica thread would explain it. [Pacing](background_work.md) came later.
