# BUG-147: no connection is reserved for an administrator

**Found by** an independent tester (a model).

**How it showed.** At `sql.max_connections` an administrator got 53300 too. PostgreSQL reserves connections.

**Cause.** The limit does not depend on the role.

**Open.** No fix was attempted yet.

**Tests.** `test_administrator_connects_at_the_connection_limit` in `tests/regression/test_open_session_defects.py`, expected to fail.
