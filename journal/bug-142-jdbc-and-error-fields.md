# BUG-142: JDBC features and error fields differ from PostgreSQL's

**Found by** an independent tester (a model).

**How it showed.** A `CallableStatement` with a result got 0A000. Result metadata lacked the table, auto-increment and nullability, so `updateRow` got 42601.
`setDate` before the common era got 22007. A constraint error named the schema `public` and the table `tenant.wagons`.

**Cause.** From reading: `read_parameter_type` refuses `void`; `write_row_description` sends no table OID or column number; `parse_datetime` accepts no offset after the era;
and `write_report` has a constant schema.

**Open.** No fix was attempted yet.

**Tests.** `tests/regression/test_driver_types.py`, expected to fail. PostgreSQL is the control.
