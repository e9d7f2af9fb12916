# BUG-228: an index or generated column kept an enum's earlier label

**Found by** an independent tester (a model). Release 0.3.0 has it too.

**How it showed.** With an index on `state::text`, `RENAME VALUE` made a query for the new label miss its rows.

**Cause.** Casts between an enum and text counted as immutable.

**Fix.** They get 42P17 in a new index or generated column, as in PostgreSQL. One can still exist, from 0.3.0, a type change or an assignment cast, so `RENAME VALUE` also refuses
while a stored value uses the label.

**Tests.** `tests/cluster/schema/test_enum_labels.py`.
