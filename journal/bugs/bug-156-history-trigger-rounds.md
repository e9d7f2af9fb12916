# BUG-156: A history trigger took a round for each row

**Found by** an independent tester (a model). The fix of BUG-41 caused it, so no release has it.

**How it showed.** An UPDATE of 50 rows took 52 rounds if its BEFORE trigger inserted into a table that refers to the updated one.

**Cause.** A trigger that is not inlined made the UPDATE assign every column. So the referenced key seemed to change, and the statement
wrote row by row.

**Fix.** The UPDATE omits each column that the trigger can only copy from the stored row. It takes 2 rounds.

**Cost.** None.

**Tests.** `tests/cluster/sql/test_write_rounds.py`.
