# BUG-53: errors showed unreadable keys, and pg_stat_activity a password

**Found by.** An independent tester (a model).

**Symptom.** Foreign key errors printed the parent's key to a user without SELECT. A DO block's CREATE USER showed its
password.

**Cause.** Only errors from a site were filtered, by the privileges on the child. A DO block's body is one token.

**Fix.** `hide_row` filters every error that ends a statement or enters a PL/pgSQL handler, by the columns that it
prints. That includes lock timeouts and deadlocks. A string that contains the word PASSWORD is redacted whole.

**Cost.** `pg_stat_activity` hides some harmless strings.

**Tests.** tests/cluster/access/test_privilege_checks.py and test_privilege_matrix.py.
