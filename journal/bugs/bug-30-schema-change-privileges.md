# BUG-30: queries inside schema changes ran without a privilege check

Found by an independent tester (a model).

## Symptom

`CREATE TABLE AS` copied a column that its user could not read. `ADD COLUMN ... DEFAULT nextval()` advanced any sequence (part of BUG-52).

## Cause

`SchemaContext::run_query()` checked nothing. `CREATE TABLE AS` checked one binding of its query and ran another, in which the
new table hid a table of the query. That also gave wrong rows.

## Fix

There is one `run_query()`, and it checks the plan that it runs. A caller lists the tables that it has authorized in another way:
the table that it rewrites, or the two tables of a foreign key. `CREATE TABLE AS` binds its query in a catalog in which the new table has
a random name.

## Cost

Adding a column with `nextval()` needs the privilege even if the table is empty, where PostgreSQL never calls the function.

## Tests

`test_create_table_as_checks_the_query_that_it_runs` and `test_added_column_needs_usage_on_its_sequence` in
tests/cluster/access/test_privilege_checks.py; test_schema_change_privileges.py.
