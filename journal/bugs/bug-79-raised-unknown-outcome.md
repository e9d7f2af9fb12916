# BUG-79: a raised 40003 ended the block

Found by an independent tester (a model).

**How it showed.** After `RAISE SQLSTATE '40003'` in a block, later statements committed one by one.

**Cause.** Any error with that code was taken for the outcome of COMMIT.

**Fix.** The scheduler records whether the commit round itself reported it.

**Cost.** None.

**Tests**. `test_raised_unknown_outcome.py`.
