# BUG-03: An upsert whose trigger set the site column destroyed the row

**Found by** an independent tester (a model).

**How it showed.** The statement succeeded, and no query found the row.

**Cause.** The binder refused assignments of the site column before it added those of triggers, and a site reported no move for an insert
program. It stored the other site's key itself.

**Fix.** The gateway sets `moves_conflicting_rows`, and moves the row as for an UPDATE. The flag is explicit, because an older gateway would
ignore the report. Before cluster version 4 the statement gets 0A000. As a guard for the whole kind, a site refuses to insert a row that
names another site or none, and any new value whose kind, range, length, precision or scale does not fit its column. It does not check the
values that an update leaves unchanged, so a damaged row can be repaired.

The first guard missed deltas: adding 1 to a 5 that 0.3.0 had stored without its scale still gave 105, because a site applies a declared
reservation without the table's descriptor. A gateway declares none for a numeric column. The program reserves instead, or assigns the sum if
the stored scale is wrong. With four such updates of skewed keys in a transaction, a node took 326, 297 and 302 microseconds of CPU for each
transaction, against 226, 215 and 218 in alternating runs of 0.3.0. The difference includes the other fixes of this release.

**Cost.** One more round for such an upsert, and a test of each written value. If a later row of the upsert proposes the key to which an
earlier one has moved, the error was 23505 instead of 21000, until BUG-150.

**Tests.** `tests/cluster/integrity/test_write_completion.py`, `tests/cluster/integrity/test_stored_rows.py`,
`tests/cluster/sql/statements/write_completion.sql` and `tests/unit/sql_site/write_guard_test.cc`.
