# A `%ROWTYPE` variable kept the columns that its routine had dropped (PUB-3)

**Found by** an independent tester (a model), on 0.4.0. A reviewer (a model) added the case of `SELECT INTO`.

**How it showed.** After `ALTER TABLE fares DROP legacy_code`, `FOR fare IN SELECT * FROM fares` put the next column's values into `fare.price`, and the migration committed.

**Cause.** The fields were allocated at the declaration, and rows are assigned by position.

**Fix.** In a late routine a row is stored like a record, with its layout. Each assignment of the whole row takes the relation's current columns. An earlier value keeps its fields, as in
PostgreSQL, and using it as a whole gets 0A000. A first version followed the table's id through a rename; the comparison showed that PostgreSQL looks the name up again.

Two more faults were in the same code. `r archive.fares` ignored the schema, and took the `fares` of the search path. In a late routine, `GET DIAGNOSTICS` and the output of `CALL` did not store a record's field.
A variable also kept the earlier version of an enum that its routine had changed, which `CREATE TABLE AS` would have stored.

**Cost.** Each statement of a late routine copies the fields of its row variables.

**Tests.** `routine_schema_change.sql`, against PostgreSQL, and `test_unsupported_combinations_fail_without_effect`.
