# BUG-09: a %TYPE parameter stored corrupt values after a type change

Found by an independent tester (a model). After `ALTER COLUMN TYPE` from date to timestamp, a procedure stored
2027-06-01 as 2000-01-01 00:00:00.010013. An enum argument became a label of another schema's enum.

## Cause

The caller converted its arguments to the stored parameter types, but the body resolved the signature's text again, in
the current catalog and the caller's path.

## Fix

`bind_signature()` takes the parameter types of a stored routine from the catalog, which has always had them.
`Routine::header` adds the result types and the header's bindings, which are its dependencies too. A routine of an
earlier release gets a header before the first schema change that could alter it.

## Cost

One catalog field. As in PostgreSQL, dropping a table whose rows a function returns needs `CASCADE`.

## Tests

`tests/cluster/routines/test_stored_definitions.py`, `test_upgraded_routines.py`, and
`tests/cluster/sql/statements/stored_names.sql`.
