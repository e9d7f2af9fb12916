# `setval()` repeated other sites' values, and exhausted sequences

**Found by** an independent tester (a model).

**Cause.** It restarted every site's counter at its argument without reading them. A value from a lagging site moved the others back, and each restart dealt new blocks of a million.

**Fix.** `SequenceMovePlanner` plans `setval()`, an advance and `ALTER SEQUENCE` from the locked counters. See [the design](../sequence_moves.md).

**Tests.** `tests/cluster/sequences/test_sequence_moves.py`, `tests/unit/sql_site/sequence_move_test.cc`, `simulate --sequence-clients`.
