# BUG-323: dumps of some definitions of earlier releases failed

**Found by** an independent tester (a model).

| Release | Definition and result | Cause | Fix |
|---|---|---|---|
| 0.3.0 | `RETURNS samples.day%TYPE` was dumped as `RETURNS day` | The signature was bound again with the inferred path, which lacks the schemas that only `%TYPE` uses | The dump uses the inferred result types |
| 0.2.0 | A `RETURN` or `BEGIN ATOMIC` body kept an unqualified table, and did not restore | It has no bindings before the first schema change | The dump and `pg_depend` infer them as that change does, with `infer_routine_bindings()` |
| 0.2.0 | `pg_dump` failed for a `serial` with long table and column names | The implicit sequence's name exceeded 63 bytes | It is shortened as a new one is |

**Cost.** A script that passes such a long name to `nextval()` must use the short one.

**Still open.** If 0.3.0 dropped the column of a `%TYPE` result, the type is stored nowhere. Every call fails, and the dump does not restore.
Printing another type would restore a routine with a wrong signature.

**Test.** `test_dump_restores_after_upgrade` in `test_upgraded_routines.py`. Its case `0.3.0-dropped_type` was expected to fail in 0.3.1.
