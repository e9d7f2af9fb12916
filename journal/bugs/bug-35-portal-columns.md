# BUG-35: a portal whose columns change crashed the node

Found by an independent tester (a model).

**How it showed.** Bind `FETCH c` with two result formats, declare `c` again with 300 columns, Execute: the process died.
Replacing the statement of a pending `EXECUTE` sent a malformed DataRow.

**Cause.** A portal took its columns from its prepared statement, whose description follows the cursor or statement that it
names. The formats and the rows were then indexed beyond their ends.

**Fix.** A portal keeps the plan of its Bind, and gives 0A000 if its first Execute finds other columns. Two more places planned
again after a wait without comparing types: EXECUTE after its arguments, and a large simple query after its sliced step.

**Cost.** None.

**Tests**. `test_portal_descriptions.py`, and `test_portal_keeps_its_columns` in `test_protocol_results.py`.
