# An independent check of loads, exclusion constraints, searches and routines

An independent tester (a model) that wrote none of the code listed the manual's promises for the features added after 3b7881a1, and checked them on real processes,
from about df4276ec to the fix of find 5. Its scripts are not in the repository. The clusters had 1 to 3 sites of 1 or 3 nodes, 2 to 20 ms apart, on a busy machine.

It found four ways to get a wrong result, and three smaller faults. No run lost an acknowledged write. Each fixed find was run again, and passed.

## Method

Six runs of 40 to 50 s had 21 clients on 2 sites of 3 nodes, and 44 faults in all: killed and paused nodes, mostly leaders, and partitions of a node or a site.

| Promise | Check in those runs |
|---|---|
| Periods never overlap | 6 clients insert, shift, move and delete periods of a mirrored table, with savepoints and upserts. A self-join finds no overlap, a search by `&&` equals a scan, and it predicts 23P01 |
| A procedure's `COMMIT` and `ROLLBACK` hold | Each call leaves a prefix of its committed steps: all after success, none after 40001 or 40P01. A counter equals the stored steps |
| Each committed notification arrives once, and no other | A trigger notifies each step. The 10 listeners whose connections outlasted their run had exactly the stored steps; the other 26 were not checked |
| Expiry deletes only expired rows | Clients clear the expiry of rows that are due. Each row whose update was acknowledged stays |
| A load is atomic | Its table has all rows after success, none after an abort, and either after an unknown outcome |
| A stale search is fresh enough and consistent | At all six nodes, with `max_staleness` of 500 ms: two sites' rows are equal, and have every update acknowledged 500 ms earlier |

| Promise | Separate check |
|---|---|
| A load acts as one transaction at its publication | 21 writes and schema changes of its parent or source, for plain, mirrored and replicated tables; 17 more for queries with views and routines; 25 statements during a `COPY` |
| Staged rows are out of sight | Current and stale readers at followers and mirrors, during 18 loads that followed a `TRUNCATE` |
| `REVOKE` stops stale searches at once | 16 revocations beside readers at all nodes, 6 of them with a follower cut off |
| Feeds, dumps and site changes keep the new objects | A feed's replica after loads, `add-site` and a refused `remove-site`; a dump restored into PostgreSQL |
| An online change keeps an exclusion constraint | `ADD EXCLUDE` and three rewrites beside writers |
| Expiry follows the schema and the owner's privileges | 28 tables with renamed columns and labels, time zones, unusual keys, triggers and foreign keys |
| Results equal PostgreSQL 15's | Generated: 720 searches and writes by overlap, 700 rows of JSON operators, 750 statements on network addresses, 350 cursor loops. By hand: `COMMIT`, `EXECUTE`, statement triggers and privileges |

Not checked: standby, forced recovery, restored backups, rolling upgrades, loads above 30,000 rows, and late routines that change the schema during faults.

## Finds

| | What happened | Trigger | Cause | State |
|---|---|---|---|---|
| 1 | A load published the values of a dropped column | `DROP COLUMN` of its source before the publication | A dropped column keeps its name and type, and nothing compared the source's version | [Fixed](bugs/load_overlooks_schema_changes.md) |
| 2 | A `COPY` stored duplicate `serial` values | `TRUNCATE ... RESTART IDENTITY` during it | The comparison of definitions ignored key spaces | Fixed with it |
| 3 | `ALTER TYPE` waits for a whole load | The target has a column of that type | The staging table has a pending change | In the manual |
| 4 | A loop called a writing function for every row despite `EXIT`, and a `FETCH` missed an earlier update | A `COMMIT` anywhere in the procedure | Such a procedure's cursors computed all rows at once | Fixed |
| 5 | Overlapping periods committed, and a search by overlap missed rows | `add-site` with a replicated table; `remove-site --move-to` with a table of that site | Exclusion entries start with the byte `ff`, where `get_key_range()` ends, so the copy omitted them | [Fixed](bugs/exclusion_entries_outside_their_range.md) |
| 6 | No row of a table expires | One row for which the expression raises an error | Each pass ended at that row | [Fixed](row_expiry.md#rows-that-cannot-expire) |
| 7 | A `FOR UPDATE` cursor returns a row that its transaction has deleted or updated | A correlated subquery, or a function that reads a table, among its outputs | The outputs read ahead, through the check for changed rows | Fixed, and not rechecked by the tester |

Two smaller differences from PostgreSQL are fixed: a `SECURITY DEFINER` procedure could `COMMIT`, and a `FOR` loop in a procedure that commits computed 10 rows at once, not one.
Two remain, and neither changes a returned or stored row. A locking cursor does not evaluate `nextval()` for a row that it omits. A locking query can raise the error of an output for a row that is never fetched.
