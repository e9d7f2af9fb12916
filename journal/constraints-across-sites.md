# Foreign keys, global keys and moving rows

## Problem

A site sees only its own rows. A booking for a customer who did not exist committed, one request id could book through two
sites, and `UPDATE` could not change the site column. A booking had to keep its single round trip.

## Options

| Option | Result |
|---|---|
| Bind each constraint as extra SQL, as PostgreSQL's triggers do | Not built. A cascade through a self-reference is recursive, and plans here are finite trees. Every insert would also leave the path that needs no execution state. |
| Sites ask each other | Not built. Operations must be deterministic and free of I/O, because they also run on mirrors. |
| The write reports its changed keys, and the gateway completes the statement | Chosen. One mechanism serves all three features. |

For a plain insert the gateway knows the rows, so the check and the entry travel in the insert's round. Any other write
waits for its report first, and so takes one more round.

A deferred check tests the state, not the event: it fails if a child has the key and the parent does not. So `ROLLBACK TO`
needs no bookkeeping. The parent is looked up in the write's round, and only the misses are kept for `COMMIT`.

The entries of a global key are rows of an internal table. A key space of the index's own would have needed new program kinds,
and support in backups, mirrors, `TRUNCATE` and lock reports. The table gets all of those as it is.

## What went wrong

- The first version added the checks' row counts to the command tag: `INSERT 0 3` for one row with two foreign keys. The
  differential test found it.
- The local index of a global key was first planned as not unique. Making it unique let `ON CONFLICT` work unchanged at a site:
  the gateway only sends the row to the site that has its key.
- A build without optimization crashed on every `WITH`. Two unrelated structures were both named `CommonTable`, and inlining had
  hidden that. One is renamed.
- The same happened with two classes named `PendingRow`. It corrupted the heap on mirrored tables, only without optimization.

## Cost

`tools/benchmark` with a foreign key from `bookings` to `customers`: 3 sites of one node, 100 ms apart, 10 clients each,
uniform keys. Each figure is from one run of 10 s on a shared, overloaded machine, so the CPU times are only indications.

| Workload | p50 without, with | Server CPU per booking without, with |
|---|---|---|
| `booking` | 113, 113 ms | 2,342, 2,365 µs |
| `statements --mirrored` | 117, 117 ms | 3,514, 3,900 µs |
