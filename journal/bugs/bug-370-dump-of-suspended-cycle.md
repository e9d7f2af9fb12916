# BUG-370: a dump restarted a suspended `CYCLE` sequence

**Found** as a suspicion after the fix of BUG-351, and then reproduced.

**How it showed.** After a forced recovery had suspended a counter, `pg_dump` wrote `setval()` with the sequence's end. A restored cycle continues from there with its first values, which may be the lost ones.

**Cause.** The last value of a suspended counter is unknown, and is reported as the end. That keeps only a sequence without `CYCLE` from handing out values.

**Fix.** Reading such a `CYCLE` sequence as a table gives 55000, with the hint to call `setval()`. No value is right, and a dump has no statement that suspends a sequence.

**Cost.** `pg_dump` fails until that `setval()`, which `nextval()` needs anyway. `interlock backup` and `pg_sequences` do not read the sequence that way.

**Test.** `test_dump_refuses_a_suspended_cycle` in `tests/cluster/recovery/test_forced_recovery_sequences.py`.
