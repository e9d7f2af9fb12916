# K-10: a session went on with definitions that it could not know

**Found by** a review of the project's records. The manual admitted both cases.

**How it showed.** After 40003 on a change of a temporary table, the session assumed an abort. If the change had committed, the table got 40001 until it was dropped.
A session that `DROP DATABASE ... FORCE` missed found its database empty.

**Cause.** Nothing ended either session.

**Fix.** The first gets its 40003 as a fatal error. Its cleanup erases the objects of both outcomes. For the second, no read of the catalog is valid without the session's database, and the error ends the connection with 57P01.

**Cost.** One look-up for each statement outside the initial database.

**Test.** `UnknownOutcomeOfATemporaryDefinitionEndsTheSession` in `tests/unit/pgwire/scheduling_test.cc`, and `test_session_that_a_forced_drop_misses_ends` in `tests/cluster/schema/test_databases.py`.
