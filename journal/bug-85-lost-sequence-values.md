# BUG-85: a sequence repeated values after a forced recovery

Found by an independent tester (a model).

## Symptom

Rows that a client of the recovered site had stored at another site survived, and the site handed out their ids again.

## Cause

A counter is logged only at its own site.

## Fix

Before the site serves clients, each of its counters repeats a `setval()` that another site has, and skips an eighth of its remaining values.

An eighth of a small sequence is few values, and one with `CYCLE` skips none. So where the skip is below 4 million, the counter first passes the furthest value in each integer column that the
sequence fills or belongs to.

A value that is in no such column can still repeat, if more than the skipped share was lost. `nextval()` is acknowledged once its own site has logged it, also during a partition.
So two runs that drew different numbers of values leave the same state on every surviving disk, and only ending the sequence is safe in both. Logging each refill at a second site would stop `nextval()`,
and with it local inserts, in a partition. An independent reviewer (a model) noted that ending a small sequence without `CYCLE`, until `setval()`, would replace the wrong value by an error. That has not been tried.

## Cost

A gap in every sequence at that site. A row with an explicit value near the end of a small sequence exhausts it, until `setval()`.

## Tests

`test_sequence_does_not_repeat_values_that_another_site_stores` in tests/regression/test_forced_recovery_repair.py.
`test_small_sequence_does_not_repeat_lost_values` in test_forced_recovery_rows.py.
There, `test_small_sequence_does_not_repeat_values_that_only_a_client_has` shows the remainder, and is expected to fail.
