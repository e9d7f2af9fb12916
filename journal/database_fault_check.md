# An independent check of databases, temporary objects and searches

An independent tester (a model) that wrote none of the code checked the changes after 8ec455a1 on real processes, from 8e8697bd to dab666d5.
Its scripts are not in the repository. The clusters had 1 to 3 sites of 1 or 3 nodes, up to 80 ms apart, on a busy machine.

It found two ways to get a wrong result, one to exhaust a node's memory, and one error after a change that took effect. No run lost an acknowledged write.

## Runs with faults

| Promise | Check | Runs |
|---|---|---|
| Databases are separate, and keep acknowledged rows | 4 clients write to two lasting databases and to two that are dropped with `FORCE` every few seconds, while 2 clients start index builds, rewrites, loads and partitioned statements in those. Each write reads its database's enum, routine and replicated table. Afterwards the rows equal the acknowledged ones, each database's feed, and a restore from the archive. No job is unfinished | 3 of about 100 s, on 2 sites of 3 nodes: 24 killed or paused leaders, 156 drops. The last was on dab666d5 |
| The same across takeovers, and each notification arrives once, in its database | As above, with `standby` on 3 sites. Each writer also compares a temporary table with its commits | 2 of about 120 s: 14 regions cut off and killed, 150 drops. A third was void, because the machine's disk filled |
| Temporary objects follow their transaction | 6 clients create, alter, fill and drop them in blocks, batches, pipelines and `DO` blocks, beside contended rows and schema changes. Each compares its tables with a model after every transaction | 5,000 commits, 5 killed leaders |
| A search is consistent, and current or within `max_staleness` | A join with `ORDER BY` and `LIMIT` at all six nodes, half of them at most 300 ms stale, beside a writer of both tables | 184,000 searches, 20 killed, paused or isolated leaders |

One run with `standby` once found a new database not empty. The check did not record the table, and another client could legitimately create one at that moment. It did not recur once the check recorded names.
`DROP DATABASE ... WITH (FORCE)` got 55006 six times in the two runs with lost regions, and never in the other three. It gave up if any session remained after 5 s, even one that it had not yet terminated. It now goes on.

## Comparisons with PostgreSQL 15

| Subject | Cases |
|---|---|
| Four sessions with temporary and permanent tables of equal names, routines, triggers, `ON COMMIT` and savepoints | 20,000 generated statements |
| Schema changes that travel with the next round | 17,000 generated statements, in transactions of up to 110 |
| Joins under `ORDER BY` and `LIMIT`, also stale and after the transaction's own writes | 12,000 generated queries, 60% of them with rows |
| JSON with escapes at any offset | 36,000 generated expressions |
| Two or three foreign keys from one child to one parent | 3,400 generated writes. 116 succeeded here and failed in PostgreSQL; the one schema that was examined shows the documented order of actions and checks. 4 others differed with several parents (find 7) |
| The suite's SQL scripts | Each with temporary tables, beside one, and in a single transaction |
| By hand | Privileges on databases, temporary tables against `SECURITY DEFINER` routines, `COMMIT` in procedures, the expiry policy, `citext`, bit strings and partitioned `INSERT` |

The suite's own tests ran in two new settings:

- 1,016 ran in a created database, and 38 failed. Most of those expect a table's name without the database's OID. Of the 19 that were repeated with that prefix removed, 18 passed, and the last still compared it.
  The others were not repeated. They use an earlier release's data, the initial database's name or totals, a login at a site that does not serve, or a file or certificate that the copy of the suite lacked.
- 426 tests of privileges, routines and schema changes had their usual results with a temporary table in each session.

Temporary objects also outlasted added, retired and lost sites, and another site's forced recovery. A dump restored five expiry expressions unchanged, and a client's 400 TLS key updates lost no byte.

The runs with faults were not repeated after dab666d5. Not checked: rolling upgrades, the server's own key update after 2^24 records, and `interlock_placement` and the exporter's views beyond a few queries.

## Finds

| | What happened | Trigger | State |
|---|---|---|---|
| 1 | `nextval('other.public.q')` advanced the session's own database's sequence | Another database's name in a string | Fixed, and checked again |
| 2 | A temporary view, default or routine took values from a permanent sequence | A temporary sequence of the same name, in a literal | Fixed, and checked again |
| 3 | A user without grants took 2.6 GB of a node's memory, with no limit | 20 MB of temporary views, and 120 savepoints that each kept a copy | Fixed, and checked again |
| 4 | An online `ALTER TABLE` or `CREATE INDEX` got 53200, and had taken effect | The session's `ON COMMIT DELETE ROWS` fails after the job, here because the cursors' memory is full | Fixed, and checked again on 2c7e3195 |
| 5 | With 974 databases, `DROP ROLE` and listing their sizes each took 2 s | `list_databases()` is quadratic | Fixed by its author; not checked again |
| 6 | A temporary table's owner keeps its old name | Another session renames the role | In the manual |
| 7 | An `UPDATE` of two parents of one child left other values in that child than in PostgreSQL. The constraints held | Two keys on one column, with different actions | The manual says so only of `DELETE` |

## Review of changed tests

The tester also reviewed each check that was changed with this work, and four earlier ones, against its promise. None hides a violation of the manual.
The test of the minimum write rate beside a stalled standby tolerates 0.4 MB/s, where the manual says 0.5.
The simulation's new allowance of 40003 at a removed standby has no time bound. The write generator's two tolerated errors have no limit on their count, which was 4 in 8,200 results.
