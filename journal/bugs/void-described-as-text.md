# JDBC committed half of a prepared statement

**Found by** an independent tester (a model).

**How it showed.** In autocommit mode, `UPDATE ...; SELECT debit(...)` in one `PreparedStatement` committed the update although `debit()` failed.

**Cause.** A `void` result was described as `text`, with the size -1. To avoid a deadlock of full socket buffers, the driver sends Sync before a described
statement whose rows have no maximum size, and Sync commits. The same held for every result that has a fixed size only in PostgreSQL, such as `current_user`.

**Fix.** [`void` and `name` results have their types](../binder_versions.md).

**Test.** `checkFixedSizeResults()` in `tests/cluster/clients/drivers/JdbcCheck.java`.
