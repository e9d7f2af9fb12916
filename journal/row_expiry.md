# Row expiry

**Problem.** A purge by age needed a client that runs a partitioned `DELETE`.

| Option | Result |
|---|---|
| A partitioned `DELETE` job every minute | It locks every range of the table in each pass, to delete a few rows. All rows pass through one node, and the passes would displace the site's 200 finished jobs |
| One permanent job for each site | Visible in `interlock_jobs`, but the removal of a site and operators' scripts wait for running jobs |
| **A task of each leader, without stored state** | A deletion is idempotent, so it needs no tokens. It searches snapshots and locks only the rows that it deletes. Its errors are only in the log |

The leader learns of the option from its own store, so a cluster without it runs no transaction. A failed batch is halved until the protected rows are alone, or one of them would keep 999 others for ever.

The planner cannot use an index for `created_at + interval <= now()`. The pass adds the bound `created_at <= now() - interval`, with 7 days of slack if the interval has months.
