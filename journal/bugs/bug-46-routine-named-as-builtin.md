# BUG-46: an upgrade replaced a user's routine with a new built-in function

Found by an independent tester (a model). `age(date)`, created on 0.2.0, returned the built-in's interval after the
upgrade, even as `public.age(...)`.

## Cause

A call was resolved by its bare name, built-in functions first. Only `CREATE FUNCTION` looked for a conflict.

## Fix

`is_routine_call()` decides once for every form of call. A schema in the call decides, and then the bindings of stored
text. Otherwise the routine takes each call whose arguments it accepts, and the built-in function the rest. PostgreSQL
prefers the built-in function for equal signatures. That rule was rejected, because it would still change results in an
upgrade.

Such a routine can be replaced and dropped. A superuser can create a new one, as the restore of a dump does. It is marked `is_catalog_overload`,
and takes only the calls that PostgreSQL would give it; see BUG-234. A printed definition qualifies only the calls that the routine takes.

## Open

Other users still get 42723. PostgreSQL's own rule lets their `lower(varchar)` or `quote_literal(integer)` take a superuser's calls, which the refusal
prevents. Giving their routines only qualified calls would replace an error with silently different results. The names of sequence functions,
`gen_random_uuid` and Interlock's own functions stay reserved.

## Cost

The arguments of a call with both candidates are bound twice. `public.lower(...)` gets 42883, as in PostgreSQL.

## Tests

`tests/cluster/upgrades/test_upgraded_routines.py`, on data that 0.2.0 wrote. It replaces a version that needed that release's
executable.
`test_captured_calls.py` has the new routines. Its `test_ordinary_user_names_routine_as_builtin` is expected to fail.

## Failed attempt

Commit da215e7 accepted such a routine, and gave it each call that it matched better than the built-in function. An independent tester (a model) then
captured calls inside another user's `SECURITY DEFINER` routine: PostgreSQL has exact overloads, such as `quote_literal(text)`, where Interlock has wider ones. A view's
`public.gen_random_uuid()` was captured too, and 12 nested calls got 54001. That is worse than the refusal, so it was undone. The present fix uses PostgreSQL's list of overloads.
