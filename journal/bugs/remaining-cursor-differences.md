# Open: cursors and locking queries return outdated results

**Found by** an independent reviewer (a model), who ran the manual's differences on PostgreSQL 15. Release 0.3.1 has the same results.

| Case | Result | PostgreSQL |
|---|---|---|
| A `FOR UPDATE` query reads a row that its own `WITH` query has updated | The row's earlier state | Omits the row |
| A `FOR UPDATE` cursor reaches a row that a later statement has deleted | The deleted row | Omits the row |

**Causes.** A locking read uses its [statement number](../statement_numbers.md) as any read does, and does not ask whether the transaction has changed the row since.
No fix was tried.

**Not a bug.** A cursor that joined a subquery with `nextval()` made all 300 calls for 3 fetched rows. PostgreSQL made 1 with a nested loop, and 300 with a merge join.

**Tests.** `tests/cluster/sql/test_cursor_differences.py`, expected to fail.
