# Index builds as jobs, and the repair of catalogs

## Problem

In 0.2.0 the client's session drove an online build. A lost connection, a lost node or a partition left the
index in the state `building` for good. `CREATE UNIQUE INDEX IF NOT EXISTS` then skipped it, and duplicates of
rows that the backfill had not reached were accepted. A step's 40003 reached the client with the step's id.

## Options

| Option | Why not |
|---|---|
| `IF NOT EXISTS` resumes the build | Nothing happens unless a client repeats the statement |
| Always remove an abandoned index | It still needs a heartbeat, and it discards minutes of backfill. Indexes left by 0.2.0, which users believe in, would vanish |
| Always finish | A client that got 40001 in a partition would later find the index, although 40001 means "not committed" |
| The job in the table's descriptor | Every checkpoint would be a schema change at all sites |
| **Two rows at the statement's site** | Chosen |

The decision to roll back needs only the statement's own site, so a client gets a true 40001 during a partition.
The job never moves: only that site's leader takes it over, and other statements only wait. The leader finds
jobs by reading its own store, so an idle cluster runs no transaction for this.

## Catalog repair

A forced recovery always makes a new leader, so each new leader compares the sites' catalog versions once. The
versions were random, which cannot tell the newer catalog from the older. Their upper half now counts changes.
For a change made by 0.2.0 the most common version wins, and the lowest site in a tie.

## What failed

- The first comparison took shared locks. At 400 ms of round trip, the lock that a remote leader held on the
  version row aborted the first `CREATE TABLE` of a new cluster in 2 of 2 runs. It now reads without locks.
- The maintenance first asked its own gateway for the cluster version. An idle gateway never learns it.

## Known gap

A forced recovery during a build can lose backfilled entries without losing a schema change. The job does not
notice. Drop and create an index that was being built during a forced recovery. (Fixed in 0.3.1: see bug-38-backfill-markers.md.)
