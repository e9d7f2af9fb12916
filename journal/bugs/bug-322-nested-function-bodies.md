# BUG-322: a dump with a view over a view that calls a SQL function did not restore

**Found by** an independent tester (a model).

**How it showed.** The function's body named a table without its schema. `CREATE VIEW result AS SELECT * FROM counts` got 42P01 under the dump's empty `search_path`.

**Cause.** A definition binds only the signatures of the routines that it calls, but the context of a nested view or default argument did not inherit that mode.

**Fix.** `make_nested()` passes it on. A trigger's body is still bound: the binder extends it, and a dump creates triggers after routines.

**Test.** `nested_function_bodies` in `test_dumped_definitions.py`.
