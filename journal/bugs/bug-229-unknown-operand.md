# BUG-229: `time + '1 hour'` got 42725

**Found by** an independent tester (a model). Release 0.3.0 has it too.

**Cause.** `resolve_function()` lacked PostgreSQL's last rule: if the known arguments have one type, assume that the unknown ones have it, and keep the candidates that accept it.

**Fix.** It has that rule. Only calls that were ambiguous change.

**Test.** `test_unknown_operand_of_time_is_an_interval` in `tests/cluster/sql/test_edge_cases.py`.
