# Late binding of PL/pgSQL

**Problem.** A routine was bound whole at its call, so it could have no `EXECUTE`. A `DO` block with a schema change had a second interpreter, without variables or loops.

**Rejected: binding every routine late.** Binding whole is what lets independent statements share a round, and what `EXPLAIN` and the plan cache use. The `procedure` workload depends on it.

**Design.** A routine is late only if it needs to be (`src/sql/bind/late_binding.h`). The same binder then binds one statement at a time, as a procedure whose nested statements are late again,
and the same interpreter runs it. The session runs utility statements, in the transaction's catalog. The second interpreter is gone.

- A late statement ends its round, because the next one cannot be bound before its effects are known.
- A schema change is refused while a calling statement uses a table, because that statement's plan has the old definition. PostgreSQL refuses only changes of the tables in use.
- A `STABLE` late function after a write of its caller is refused: the planner cannot know which tables need the earlier snapshot.
- `ScopeTracker` stays for functions that only call `set_config()`. Making them late would cost every tenant-switching function its shared rounds.

**Tests.** `test_late_routines_have_the_results_of_postgresql` and the generators of routines run their existing bodies a second time, made late by an `EXECUTE` that is never reached.

**Not done.** Late statements have no plan cache: a loop binds its body in each iteration.
