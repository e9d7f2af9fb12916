# Sites in plans

The SQL layer assumed the sites 1 to N in about 130 places. They now come from the `SiteMap` of the statement's catalog. A gateway's
catalog may be outdated, so each use needed a reason why that is harmless.

## Invalidating plans

| Option | Why not |
|---|---|
| One version row that only scans of all sites lock | Bookings would not pause. But an insert names its site, so it would not learn that the site is draining. That step must lock the tables anyway |
| **New versions of the tables whose sites differ** | Bookings pause at an activation and at the start of a drain; see [the job's entry](topology_job.md) |

Only the second was built. Two outcomes had no operation, and so no version check. A lookup of keys at an unknown site sent
nothing, which would let a parent be deleted while a new site has its child. And the gateway raised the error for a row of an unknown
site itself. Reloading the catalog after that error is not enough, because a function can catch it. Both now run an operation at the home site.

A plan that names a retired site cannot reach a version check either. The coordinator answers it with `stale_catalog`.

## Sequences

| Option for an added site | Why not |
|---|---|
| Use another site's counter | A round trip for each value. It remains for the moment before the site has a counter |
| Cache blocks in its gateways | Values would not rise across its nodes, and `setval` could not revoke a block |
| Raise the stride | Global keys keep their modulus, so nearly every insert at every *old* site would get a remote entry |
| **Take turns within one residue class** | Only the new site's entries are remote |

One transaction replaces all counters of a sequence, as `ALTER SEQUENCE` does. That also serves a retirement, so no counter is ever copied.
It is separate from the step that locks the tables: a client that holds a table and waits for a counter would deadlock with it,
through a transaction that the wait graph does not connect to that client.

That cycle was still missed twice, because the first load had one statement in each transaction. With three inserts in each, and 20 clients:

| Cause | Effect | Fix |
|---|---|---|
| Counter requests waited at a step's barrier | No activation within 25 s; 2.5 s after the fix | They skip the barrier |
| A counter of release 0.2.0 is guarded by its table's version | Its move timed out at every attempt | The step gives the sequence a row, and an `INSERT` does not check that version twice |

## Global keys and advisory locks

Dropping the successor's copies by range at a cancellation was the first plan. But a dropped range takes no lock and must never be used
again, and a second drain would use it. The copy compares both sites instead, so stale entries do not matter, and the same code erases them.

Advisory locks are few, so they move within the step to `closed`, and need no writes to two sites.

## Measured

One run on a busy machine: 3 sites of one node, round trips of 80 to 120 ms, 1.5 million rows with a serial key and a unique text, and 40 clients
that insert about 500 rows/s.

| Change | Duration | Longest gap between a site's commits | Slowest insert, with retries |
|---|---|---|---|
| None | | 0.05 s | 0.14 s |
| Add a site | 2.7 s | 0.46 s | 0.84 s |
| Retire a site with about 500,000 entries | 19 s | 0.48 s | 0.79 s |
