# `CREATE TABLE AS` stored an outdated definition of an enum (FIX-2)

**Found by** an independent tester (a model), in the fix of PUB-1. No release has it.

**How it showed.** `CREATE TABLE seats AS SELECT $1 AS state` waited for the schema lock while another session committed `ALTER TYPE`. The column had the earlier labels until the next
`ALTER TYPE`, and `$1::state` got 42846. After `DROP TYPE`, also in the same routine, the column had a type that did not exist.

**Cause.** Each version of an enum has its own `TypeId`. `SchemaChange` plans again with the same `QueryParameters`, which kept the ids of the first binding.

**Fix.** `QueryParameters::declare_in()` gives each parameter, variable and field the version of its enum in the catalog of that binding. `add_query_columns()` stores only the catalog's
version, and fails with 42704 if the enum is gone.

**Cost.** A scan of the catalog's types for each enum among the parameters and columns of the statement.

**Test.** `tests/cluster/routines/test_create_table_as_outdated_enum.py`.
