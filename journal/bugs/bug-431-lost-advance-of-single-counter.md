# BUG-431: a sequence with one counter repeats imported ids after a forced recovery

**Found by** an independent tester (a model). It is a remainder of BUG-394.

**How it shows.** A replicated table has an identity column with `MAXVALUE 999999999`, so its sequence has one counter, at the creating site. That site loses an import's advance, and is forced.
The repair restores the 400 rows, with the ids 124999900 to 125000299, and `nextval()` returns 125000000. A lost `setval()` has the same cause, and was not run.

**Cause.** `find_position_past_witness()` takes the position from the other sites' counters, and this sequence has none. The site only skips an eighth of its remaining values.

**Fix.** `setval()` and an advance store the origin and the position at every site, also at those without a counter. The recovery continues from these copies.
Passing the furthest value of the column was tried for BUG-85, and misses values that only a client has.

**Test.** `test_sequence_with_one_counter_continues_beyond_imported_ids` in `tests/cluster/recovery/test_forced_recovery_sequences.py`.
