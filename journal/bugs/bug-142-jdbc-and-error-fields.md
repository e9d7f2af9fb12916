# BUG-142: JDBC features and error fields differ from PostgreSQL's

**Found by** an independent tester (a model).

**How it showed.** A `CallableStatement` with a result got 0A000. Result metadata lacked the table, auto-increment and nullability, so `updateRow` got 42601.
`setDate` before the common era got 22007. A constraint error named the schema `public` and the table `tenant.wagons`.

**Cause.** `read_parameter_type` refused `void`; `write_row_description` sent no table OID or column number; `parse_datetime` accepted no offset after the era;
and `write_report` had a constant schema.

**Fix.** As in PostgreSQL, a `void` parameter is left out of a function's arguments, and is NULL in those of a procedure. A row description has the
table or view and the column number of each output that is a plain column. The era may follow the date. An error's table name is split into schema and table.

**Remaining differences.** Columns of system tables have no origin, and an error's message still qualifies its table.

**Tests.** `tests/cluster/clients/test_driver_types.py` and `test_column_origins.py`. PostgreSQL is the control.
