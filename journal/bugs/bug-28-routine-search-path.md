# BUG-28: a routine's tables followed its caller's search path

Found by an independent tester (a model). A routine with `SET search_path` wrote the table of another schema. A caller
who put a view of its own first in the path ran code as the owner of a `SECURITY DEFINER` routine.

## Cause

Each kind of name had its own look-up in the binder, and the one for relations left out the routine's path. Session
functions (`nextval`, `regclass`, `current_schema`, `has_table_privilege`, `current_setting`) read the session's path
when they ran.

## Fix

Every look-up goes through `BindContext::resolve_name()`. A session function or system view in a routine is bound to a
`RoutineScope`, with the routine's role and path. While it runs, `Session::get_catalog()` and the settings report that
path, so no function can see the caller's.

Passing the path to each function was rejected, because a new function could forget it.

## Cost

A session function in a routine with its own path copies the catalog's maps once for each path and version. A routine
that relied on its caller's path despite `SET search_path` or `SECURITY DEFINER` gets 42P01.

## Tests

`tests/cluster/routines/test_routine_search_path.py`, and `tests/cluster/sql/statements/stored_names.sql` against PostgreSQL.
