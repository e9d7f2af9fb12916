# A locking query returned rows that its transaction had changed

**Symptom.** `SELECT ... FOR UPDATE` returned the earlier state of a row that its own `WITH` query or function had updated, and a cursor returned a row that a later statement had deleted. PostgreSQL omits both.

**Cause.** A locking read used its [statement number](../statement_numbers.md) as any read does. PostgreSQL locks each row as it returns it, and skips one that the transaction has changed since the query's snapshot.
Our cursors also read all rows when they opened, so nothing ran at a fetch.

| Option | Why |
|---|---|
| The site omits rows that its `WriteHistory` has | Rejected: a cursor has its rows before the write happens. The history also outlasts `ROLLBACK TO` |
| Read each row again at its fetch | Rejected: the usual loop, which updates the row just fetched, would take a round trip for each row instead of two in all |
| Keep each row's values, and compare those | Rejected: the scan would read every column, so any pending change of a counter would end its speculation |
| **Track the keys that writes declare, and compare a row's two states only if its key is among them** | Chosen. A write by another index, a range or a join counts for its whole table |

The check is above the sort and the outputs, as PostgreSQL's is. My first expectation for `SELECT delete_next(id) ... FOR UPDATE` was wrong: PostgreSQL also calls the function for the rows that it then omits.

**Two faults of the first fix,** found by an independent tester (a model). Every test had a sort or a join. Without one, and with the key among the outputs, the site's encoded rows went straight to the
result, past the check; so `SELECT * FROM jobs FOR UPDATE` was not fixed. And a writing `WITH` query that nothing reads omitted rows, although PostgreSQL runs it after the main query.

**Still different.** An update that leaves all values as they were does not omit the row, whose returned values are then current.

**`LIMIT`.** A cursor reads and locks its rows at once, so its limit was applied before the check, and counted an omitted row. Reading without the bound would lock the whole range, and claim every row under
`SKIP LOCKED`. So the check is now below the limit, and the cursor reads again with a higher bound only if it has omitted a row. A limit that was pushed below an outer join has a constant count, so there an omitted row gets 0A000.

**Tests.** `tests/cluster/sql/test_locking_queries.py`, with PostgreSQL as the control.

**Not a bug.** A cursor that joined a subquery with `nextval()` made all 300 calls for 3 fetched rows. PostgreSQL made 1 with a nested loop, and 300 with a merge join.
