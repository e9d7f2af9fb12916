# BUG-52: privilege checks were missing

**Found by.** An independent tester (a model).

**Symptom.** TRUNCATE, REFERENCES and the sequence functions worked without USAGE on the schema. A grant on one column,
even a dropped one, permitted LOCK TABLE or `count(*)`. USAGE on a sequence permitted reading it as a table. Calls of
internal functions gave XX000.

**Cause.** Only a plan's privileges included schemas, and a privilege without columns meant any column.

**Fix.** `check_statement_permitted` checks the schema of every name in a DDL statement, and sequence functions that of
a name that they look up. Locks need PostgreSQL's privileges on the whole table. DROP COLUMN removes the column's
grants, and those that 0.3.0 left are ignored. The binder refuses the names of internal functions.

**Cost.** One pass over the tree of each DDL statement.

**Tests.** tests/cluster/access/test_privilege_checks.py, and test_privilege_matrix.py, which compares each kind of
statement with PostgreSQL.
