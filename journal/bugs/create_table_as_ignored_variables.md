# `CREATE TABLE AS` in a routine ignored its variables (PUB-1, CLI-6)

**Found by** two independent testers (models), on 0.4.0.

**How it showed.** `CREATE TEMP TABLE selected AS SELECT id FROM holds h WHERE h.customer = customer` compared the column with itself, so a function that then deleted the selected rows
deleted every customer's. Any other variable got 42703, and `$1` of `USING` or of a driver got 42P02 or 08P01.

**Cause.** The session plans a schema change apart from the routine, and got only its parse tree. PostgreSQL substitutes variables in this one utility statement.

**Fix.** `QueryParameters` has the types of `$n` and a copy of the routine's scope, renumbered as the arguments of `Statement::execute()`. Both bindings of the query use it: the one for the
columns and the one for the rows. A prepared `CREATE TABLE AS` with parameters infers their types from its query, and a staged load gets the values too.
Constants in place of the variables were rejected, because a column would lose the variable's domain.

**Cost.** The statement copies every variable in scope. A `CREATE TABLE AS` with `$n` is bound once more, for its description.

**Tests.** `routine_schema_change.sql` and `tests/cluster/sql/test_table_copy_parameters.py`, against PostgreSQL.
