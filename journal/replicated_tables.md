# Replicated tables

A booking that reads a tariff at one site needs that site, and often one more round trip. The question was how to write all copies.

| Option | Round trips of a write | Why not |
|---|---|---|
| Run the statement at every site | 1 | A volatile default, `SKIP LOCKED` or a difference between releases makes the copies diverge silently |
| Run it at one primary site, then send the rows | 2 from other sites | Writers would queue instead of deadlocking, but it breaks the cost rule |
| **Run it on the home copy, then send the rows** | 1 | Writers of one row at two sites deadlock until a timeout. Reference data rarely has those |

Only the last was built. The rows travel as blind writes, which the router holds back until the next request to each site.

Index entries travel as bytes too. That is wrong during the online build of a unique index: whether a write erases an entry then depends
on how far its own copy's backfill has come. Such an index is built in one transaction instead.

A mirror lacks its source's copy of a replicated table, so it cannot answer a fragment that joins one. Mirroring those copies would store
each table 8 times on every node. The planner instead joins at the gateway if all other tables are mirrored and it expects at most 1,000 rows.
