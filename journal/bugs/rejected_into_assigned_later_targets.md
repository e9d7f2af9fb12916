# A rejected `INTO` assigned the later targets (FIX-3)

**Found by** an independent tester (a model). 0.4.0 has it too.

**How it showed.** With `id integer NOT NULL`, a handler of `SELECT NULL::integer, 9 INTO id, price` saw 9 in `price`. PostgreSQL assigns in order, and stops at the rejected value.

**Cause.** `ProcedureBuilder::resolve_targets()` gave a temporary only to the targets with a constraint.

**Fix.** The first such target and all later ones get a temporary. `FETCH`, `FOR` and `CALL` share the code.

**Cost.** One assignment for each target that follows a constrained one.

**Test.** The cases that start with `target` in `tests/cluster/routines/test_routine_state_after_handler.py`.
