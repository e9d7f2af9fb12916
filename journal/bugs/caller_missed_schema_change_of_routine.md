# A caller did not see the schema change of a routine that it had called (CLI-7)

**Found by** an independent tester (a model), on 0.4.0.

**How it showed.** A SQL function called a routine that replaced `rate()`, and then got the old rate. In `SELECT create_it(), use_it()`, the second routine caught 42P01. A routine that read `pg_class` kept its first rows.

**Cause.** Only a PL/pgSQL caller became late. Every other routine of the plan was bound before the change, and nothing checked it afterwards.

**Fix.**

- A SQL function is late if a statement follows a call that may change the schema (`late_sql_body.h`).
- No routine starts once its statement has changed an object that the plan's routines were bound to (`ScopeTracker::check_routine_objects()`). It gets 0A000, which no handler catches.
- A `VOLATILE` routine reads a table of `pg_catalog` again after a schema change.

The first version of that check also counted the names of a routine that became late afterwards, and so refused its second call.

Making every routine of such a statement late was rejected. Each `EXECUTE` may change the schema, and a late `STABLE` function is refused beside a write, so common statements would have failed.

**Cost.** Such a SQL function binds its statements at each call. A statement with a late routine compares its routines' objects after each schema change.

**Tests.** `routine_schema_change.sql`, against PostgreSQL, and `test_unsupported_combinations_fail_without_effect`.
