# Sequences

## Problem

Each gateway thread cached 256 identity values, so 30 sequential deposits through three nodes left a balance of about 12.
The counters could not be advanced, and the stride was the cluster's current number of sites.

## Who hands out a value

These options were compared by reasoning; only the last was built.

| Option | Why not |
|---|---|
| A committed increment for each value | An exclusive lock through a log write: about 1,000 values/s, and a site books 1,500/s |
| The row's site, inside the INSERT | No extra hop, but the key is unknown when locks are declared, a repeated run takes a second value, and `nextval()` needs the other path anyway |
| A new service on the leader, with its own log record | A second way to replicate, back up and fail over |
| **A lease in the memory of the process that last wrote the counter's row** | Chosen. It is an ordinary read-only transaction, so locks, version checks and the confirmation of leadership come free |

The allocation runs before the round that earlier statements are waiting in, so a booking keeps its one WAN round trip. Hence
an id can be taken before an earlier statement of the same batch has its lock. Requests of one gateway thread share a transaction.

## Which values a site gets

One counter at the table's site gives a global order, but costs remote clients a second round trip. A stride of 64 survives
any site count, but turns 1, 2, 3 into 1, 65, 129. Blocks leased from an owner site make every site depend on that one. So the
layout is static, and stored with the sequence: `site_count` sites take blocks in turn. A later site would share a counter.

Each change of options moves the sequence to a new counter key. A rollback then needs no undo, and `nextval()` in the
altering transaction does not wait for its own locks.

## Measurements

On 2 sites 100 ms apart, upgraded from 0.2.0, a booking at both sites with an identity INSERT took a median of 107 ms of 15
runs. With an implicit sequence at the other site it took 208 ms, and 108 ms after `ALTER SEQUENCE`.

Order has a price where the INSERT is all the work. pgbench sent single-row inserts with a `bigserial` key to one site of 3
nodes, alternately, for 2 s each, on a machine that other work saturated. The two builds differ in more than this change.

| Clients | 0.2.0, inserts/s | Now |
|---|---|---|
| 1 | 720, 1,702, 1,684 | 991, 1,478, 987 |
| 32 | 17,497, 42,539, 39,142 | 15,345, 23,449, 18,311 |

Each INSERT now waits for a second exchange with the leader, and its confirmation of leadership. Taking the value inside the
INSERT's operation, when the row is at the home site, would remove both.

## Left open

- An identity column of 0.2.0 has an implicit sequence, whose stride is still the current site count. Whatever adds a site
  must first store these sequences, as any `ALTER SEQUENCE` or rename does.
- The allocating transactions count as commits in the statistics and for the tuner.
- The counter of a sequence whose creation is rolled back stays behind: about 40 bytes.
