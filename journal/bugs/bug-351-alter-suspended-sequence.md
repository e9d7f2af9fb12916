# BUG-351: `ALTER SEQUENCE` exhausted or restarted a suspended sequence

**Found by** an independent tester (a model).

**How it showed.** After a forced recovery had suspended one counter, `ALTER SEQUENCE ... CACHE 2` made healthy sites answer 2200H. A `CYCLE` sequence repeated its lost values instead.

**Cause.** An alteration starts new counters at the last value. That of a suspended counter is unknown, and is reported as the sequence's end.

**Fix.** If a counter is suspended and each position keeps its value, the sequence keeps its counters, and so the suspension. Any other alteration gives 55000, unless it has `RESTART`. Identity columns take the same path.

**Rejected.** New counters with the same site suspended: with another increment or layout, a healthy site would hand out the lost values.

**Cost.** Such an `OWNED BY` keeps the old layout of the counters.

**Tests.** `test_alteration_*` in `tests/cluster/recovery/test_forced_recovery_sequences.py`.
