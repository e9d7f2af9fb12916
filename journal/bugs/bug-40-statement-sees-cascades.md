# BUG-40: A statement saw its own cascades

**Found by** an independent tester (a model).

**How it showed.** `DELETE FROM orders RETURNING (SELECT sum(amount) FROM order_lines ...)` returned 0.

**Cause.** Actions ran before RETURNING and the main query, and `find_effects()` omitted the tables that they write.

**Fix.** A statement that reads such a table computes its result before its actions. The actions of a routine's statements count among its
effects. Counting the statement's own actions too was rejected: the read would cover the whole child table, and a VOLATILE function would
still see the cascade.

**Cost.** The reads no longer share a round with the actions.

**Tests.** `tests/cluster/sql/test_statement_visibility.py` and `tests/cluster/sql/statements/write_completion.sql`.
