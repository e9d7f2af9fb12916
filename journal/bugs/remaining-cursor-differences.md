# Open: cursors and locking queries return outdated results

**Found by** an independent reviewer (a model), who ran the manual's differences on PostgreSQL 15. Release 0.3.1 has the same results.

| Case | Result | PostgreSQL |
|---|---|---|
| A `FOR UPDATE` query reads a row that its own `WITH` query has updated | The row's earlier state | Omits the row |
| A `FOR UPDATE` cursor reaches a row that a later statement has deleted | The deleted row | Omits the row |
| Another table is renamed between two fetches of a `VOLATILE` function that counts rows | The count misses a later `INSERT` | Sees it |
| A PL/pgSQL cursor with that function is opened before an `INSERT` | The same | Sees it |

**Causes.** A locking read uses its [statement number](../statement_numbers.md) as any read does, and does not ask whether the transaction has changed the row since.
A `RENAME` outdates the plans of a cursor's routines, so the cursor runs to its end first. PL/pgSQL reads all rows at `OPEN`. No fix was tried.

**Not a bug.** A cursor that joined a subquery with `nextval()` made all 300 calls for 3 fetched rows. PostgreSQL made 1 with a nested loop, and 300 with a merge join.

**Tests.** `tests/cluster/sql/test_cursor_differences.py`, expected to fail.
