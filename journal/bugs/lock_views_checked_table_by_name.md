# System views showed the keys of a table that the user could not read (GRD-4)

**Found by** an independent tester (a model), on 0.4.0.

**How it showed.** A user created a temporary table with the name of another session's, and read that session's locked keys in `pg_locks`. A table named `"OID/name"` did the same across databases.

**Cause.** `hide_keys()` looked up the row's table by name in the reader's catalog.

**Fix.** A site sends the table's id with each row that has a key, and the gateway checks the privilege on that id. `pg_locks.relation` uses it too.

**Cost.** `TextRow` has a new field. A leader of 0.4.0 sends none, so during an upgrade only users who may read all statistics or data see its keys.

**Tests.** `test_locks_hide_keys_*` and `test_views_hide_keys_*` in `tests/cluster/access/test_reused_names.py`.
