# The job that changes the topology

## Locking every table within a second

Activating or draining a site gives every partitioned table a new version. Bookings may pause for at most 1 s, so the step has
a time limit, and is retried. The first version relied on the priority of [schema changes](table_locks.md). With 4 tables and a lock timeout of
400 ms or more for the bookings, it did not commit in 120 s: it locks one table after another, and each table starts new deadlocks across sites,
which last 400 ms.

`tests/unit/simulation/topology_job_test.cc` has 60 clients at 4 sites, 80 to 120 ms apart, on 5 independent groups of 4 tables.
These are 3 seeds, each with the bookings' timeout at 400 ms and at 5 s, in virtual time:

| Variant | Attempts to activate the site | Longest time without a commit at a site |
|---|---|---|
| Other waiters time out after 50 ms | Never, in 16 attempts | |
| New transactions wait behind one key | 2, 7, 8, 13, and twice never | |
| Both: the *barrier* | 1 in every run | 389 to 587 ms |

A lock that every statement takes would also be a barrier, but every booking would pay for it. This one is requested only while a step runs.
Invalidating the tables in separate transactions would avoid the pause, but each table would then need its own set of sites. That was not built.

The limit was at first a constant 750 ms, which no step could meet on a slow WAN. It now includes the round trip of the probe that precedes the step.
It was also enforced at the gateway, whose error could not name the blocking transaction. Each site now limits the sum of the step's waits.

With `tools/measure_topology` on 8 sites, one run each on a busy machine:

| Bookings a second | Longest pause: adding, retiring | Slowest booking: adding, retiring |
|---|---|---|
| 3,000, mirrored, with 200,000 replicated rows | 348 ms, 334 ms | 757 ms, 942 ms |
| 300, not mirrored, whose p99 is otherwise about 0.9 s | 479 ms, 549 ms | 2.1 s, 2.2 s |

## One driver

Every step needs every active site, so only the leader of the lowest active site drives. Safety does not depend on that: a step checks the
catalog's version at each site, and all other transactions of the job check the topology row.

## Copying replicated tables

A chunk is read under a shared lock at the driver's site, and written at the new site in the same transaction: one round trip for 5,000 rows or 1 MiB.
Reading first and validating later would hold no lock across the WAN, but a busy row could starve its chunk.

Indexes are copied as bytes too, and only once they are ready. A backfill at the new site may pass a range before its rows have arrived, so it proves nothing.
The progress is stored at the new site, with the chunk, so a forced recovery there cannot keep one without the other.

## Checking that a site is empty

An unlocked look could miss a `DELETE` that was just acknowledged at another site, and refuse wrongly. So the only check is the step's first round. It locks
each table's existence column up to its first row, which blocks no update, and no booking at other sites. Scanning the tombstones of moved rows thus also happens before the barrier.

An index job at the site refuses the retirement. Adopting the index elsewhere would forget a recorded rollback, and could publish an index whose statement had failed.
Temporary tables only cause a warning, because those of a crashed node would refuse it for ever.
