# BUG-402: an index on an operator expression was named `t_?column?_idx`

**Found by** an independent tester (a model). 0.3.0 has it too.

**How it showed.** A migration's `DROP INDEX t_expr_idx` failed.

**Cause.** The name followed the rule for result columns.

**Fix.** As in PostgreSQL, an expression without a name is `expr`, and a repeated name gets a number. Existing indexes keep their names.

**Test.** `test_generated_name_of_expression_index` in `tests/cluster/sql/test_edge_cases.py`.
