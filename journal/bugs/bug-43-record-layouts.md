# BUG-43: a reused PL/pgSQL record gave NULL or old fields

**Found by** an independent tester (a model).

**How it showed.** One `record` received queries with different columns. A handler, the code after `EXIT label`, or the next iteration of a loop read
the fields of a query that had not run. A `refcursor` declared in a loop was still open in the next iteration (42P03).

**Cause.** The binder gave a record one list of fields at each statement, in the order of the text. It merged lists after branches only, and then refused the read.

**Fix.** `RecordTracker` (src/sql/bind/plpgsql_records.h) computes the set of layouts that can reach each statement, and each assignment stores a layout number.
A statement that reads a record with several layouts is bound for each, and the number selects one. A loop's body is bound again while it reads a record that gains
a layout from an earlier iteration. An error that depends on the layout is raised only if that variant runs. Cursors use the same mechanism, and a `refcursor`'s
declaration closes its earlier cursor. This replaces three refusals and the special case for `previous := current`.

**Options rejected.** Merging on all paths and refusing is safe, but refuses valid routines. Binding every statement for every layout of the routine needs no analysis,
but multiplies the plan of the common routine that reuses one record for consecutive loops.

**Failed attempts.** At first a condition's variants included the branches of its `IF`, and one of 300 generated routines exceeded a limit (54001). A tester reached it with eight blocks
whose handlers return. So a condition has its own variants, and a branch or handler that cannot reach its end adds no layouts.

**Cost.** One integer assignment for each row that a record receives. Variants count towards the limit of 1,000 routine statements. A statement with variants does not
share its round with a following `IF NOT FOUND THEN RAISE`.

**Remaining difference.** Where a field's type changes between two runs of one expression, PostgreSQL raises 42804 and Interlock uses the value.

**Tests.** `tests/cluster/routines/test_plpgsql_records.py`, `tests/cluster/routines/test_generated_record_flows.py`, `tests/cluster/sql/statements/plpgsql_layouts.sql`.
