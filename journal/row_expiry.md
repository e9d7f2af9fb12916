# Row expiry

**Problem.** A purge by age needed a client that runs a partitioned `DELETE`.

| Option | Result |
|---|---|
| A partitioned `DELETE` job every minute | It locks every range of the table in each pass, to delete a few rows. All rows pass through one node, and the passes would displace the site's 200 finished jobs |
| One permanent job for each site | Visible in `interlock_jobs`, but the removal of a site and operators' scripts wait for running jobs |
| **A task of each leader, without stored state** | A deletion is idempotent, so it needs no tokens. It searches snapshots and locks only the rows that it deletes. Its errors are only in the log |

The leader learns of the option from its own store, so a cluster without it runs no transaction. A failed batch is halved until the protected rows are alone, or one of them would keep 999 others for ever.

The planner cannot use an index for `created_at + interval <= now()`. The pass adds the bound `created_at <= now() - interval`, with 7 days of slack if the interval has months.

## Rows that cannot expire

One row for which the expression failed ended the search, and so did 1,000 protected rows. Each pass began at the same key, so the later rows never expired.
After a failed search, the leader now reads that chunk's columns and evaluates the expression itself, row by row. Halving the range until the row is alone was rejected:
it costs about 16 queries for each such row. After 1,000 failed deletions a pass pauses instead of ending, which bounds their rate as before.

## Dumps

| Form | Result |
|---|---|
| `pg_class.reloptions` | PostgreSQL refuses the `CREATE TABLE`. Rows expire during the restore, before their foreign keys exist, so a protected row is lost and the key's creation fails |
| **A row of `pg_policy`** | `pg_dump` writes policies after keys and triggers, and PostgreSQL accepts them. `CREATE POLICY` of exactly that form sets the option |
