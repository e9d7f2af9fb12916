# JOB-2: a CASCADE into a table with an online change crashed the node, or each new leader

**Found by** an independent tester (a model): `DROP TABLE depots CASCADE` beside an online change of its child.

**Cause.** A pending change refers to the indexes and foreign keys of its table by position. `complete_change()` removed one and then read past the list, before anything looked for a busy table. A job's switch never looked.

**Fix.** `complete_change()` tests for a busy table after each of its steps, and returns it. A statement then waits, and so does a switch. `validate_catalog_change()` repeats the test for every change of a job.
Two switches cannot wait for each other's foreign keys, because a job starts only if its switch would meet no busy table. A stored count beyond its list is cut when it is decoded.

**Test.** `test_cascade_into_changing_table.py`.
