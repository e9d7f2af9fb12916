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

A new routine with such a name was refused, so a dump that had one did not restore (42723). From cluster version 4 it is accepted, and
marked `is_newer_than_builtin`. It gets PostgreSQL's rule: the better match wins, and the built-in function wins a tie. Giving it
the older routine's rule would have let its creator replace `lower(text)` for every user. A restored routine counts as new.

## Cost

The arguments of a call with both candidates are bound twice. `public.lower(...)` gets 42883, as in PostgreSQL.

## Tests

`tests/regression/test_upgraded_routines.py`, on data that 0.2.0 wrote. It replaces a version that needed that release's
executable.
`test_builtin_names.py` compares new routines with PostgreSQL.
