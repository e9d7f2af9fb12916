# BUG-29: sequences of routines, views and defaults followed the caller's search path

Found by an independent tester (a model). `DEFAULT 'INV-' || nextval('number')` took another tenant's number, and broke
when the sequence was renamed. A default argument followed the caller's time zone.

## Cause

The name in `nextval('name')` was ordinary text, resolved at each call. Defaults and default arguments were stored
without bindings.

## Fix

`bind/object_literals.h` finds such literals in a parse tree, records them in `NameBindings`, and replaces them with
current, qualified names before stored text is bound. Defaults and routine headers have bindings too, from cluster
version 4. One function, `follow_change()`, applies renames and drops to all of them. Bodies in the form `AS '...'` are
covered by BUG-28.

A default's literals are resolved after its statement's other changes, because `currval('t_id_seq')` may name a sequence
that the same `CREATE TABLE` creates. Under an empty search path an unknown name is accepted and stays late-bound: dumps
of 0.3.0 have such literals.

A default or routine header of an earlier release has no record of its creator's path. The first attempt guessed the
object's own schema and then `public`. A tester showed that this moved a working default from `public.number` to
`archive.number`, and changed a result type. So bindings are inferred only if all orders of the schemas agree
(`bind/inferred_bindings.h`). Otherwise the caller's path decides, as before, until the object is defined again.

## Cost

Three catalog fields (docs/formats.md). Stored text with such a literal is parsed twice for each plan. Dropping the
sequence needs `CASCADE`.

## Tests

`tests/cluster/sequences/test_sequence_names.py`, `test_stored_definitions.py`, `test_upgraded_routines.py`, and
`tests/cluster/sql/statements/stored_names.sql`.
