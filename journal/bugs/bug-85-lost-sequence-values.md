# BUG-85: a sequence repeated values after a forced recovery

Found by an independent tester (a model).

## Symptom

Rows that a client of the recovered site had stored at another site survived, and the site handed out their ids again.

## Cause

A counter is logged only at its own site.

## Fix

Before the site serves clients, each of its counters repeats a `setval()` that another site has, and skips an eighth of its remaining values, at least 2^22.
A counter with under 2^23 values left, or with a cycle that short, is suspended: `nextval()` gives 55000 at that site until `setval()`. An independent reviewer (a model) proposed that.

No value of a small sequence is known to be unused. `nextval()` is acknowledged once its own site has logged it, also during a partition, so two runs that drew different numbers of values
leave the same state on every surviving disk.

## Failed and rejected attempts

- The first fix passed the furthest value in each column that a small sequence fills. That missed values which only a client had, and those of lost rows. It is deleted.
- Logging each refill at a second site would stop `nextval()`, and with it local inserts, in a partition.
- Suspending whenever an eighth is below 2^22 would suspend a `bigint` sequence with `INCREMENT 50` at 8 sites, because the eighth counts only values below 2^31.

## Cost

A gap in every sequence at that site. Inserts into a `smallserial` column fail there until `setval()`, even if nothing was lost. With a large increment, the skip can pass the range of an `integer` column (22003).
The fix assumes that a site loses under 4 million values of one sequence. The repair of a lost rewrite still draws new values after skipping only an eighth, because its counter may be intact.

## Tests

`test_sequence_does_not_repeat_values_that_another_site_stores` in tests/cluster/recovery/test_forced_recovery_repair.py.
`test_small_sequence_does_not_repeat_lost_values` and `test_large_sequence_skips_lost_values` in test_forced_recovery_rows.py.
