# BUG-194: some fields have no domain check at assignment

**Found by** an independent tester (a model). Release 0.3.0 has it too.

**How it showed.** `NEW.weight := 0` succeeded, and so did the same assignment to a view's row variable. A row that is stored is checked.

**Cause.** A trigger's signature and a view's columns have only base types. A record's field also lacks its domain after `CASE`, `COALESCE`, `VALUES` or a window function.

**Fix.** A trigger's signature has the domains of its table. A view's query is bound apart from the statement, once, to find those of its columns. The binder removes a cast to an operand's own type,
so the domain after `CASE` was uncertain. Such a cast now leaves `Expression::origin_mark`, which no comparison or evaluation sees. With it, one `OriginTracer` serves records, `CREATE TABLE AS` and row descriptions.

**Options rejected.** A node for each cast, as `CREATE TABLE AS` had, would change the plans of routines. A branch for a trigger's check would keep it from being inlined, which costs a round trip and
refuses upserts. So that check is an expression. In the first version, a long `CHECK` still exceeded the size of an inlined value; it now has a limit of its own.

**Cost.** An expression node has 8 more bytes. A site of 0.3.0 that evaluates a trigger's check reports no constraint name. For volatile values, and what remains open, see [BUG-347](bug-347-volatile-value-beside-trigger.md).

**Tests.** `domain_of_choices`, `view_row`, `result_of_view_type`, `trigger_row` and `upsert_with_*` in `tests/cluster/routines/test_record_field_types.py`.
