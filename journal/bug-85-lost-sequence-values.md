# BUG-85: a sequence repeated values after a forced recovery

Found by an independent tester (a model).

## Symptom

Rows that a client of the recovered site had stored at another site survived, and the site handed out their ids again.

## Cause

A counter is logged only at its own site.

## Fix

Before the site serves clients, each of its counters repeats a `setval()` that another site has, and skips an eighth of its remaining values.

No exact amount is known. Logging each refill at a second site would put the WAN into `nextval()`. Scanning for the largest value misses values
that are outside the owning column, and does not fit a transaction. So a repeat remains possible if the lost transactions used more than the
skipped share: about 268 million divided by the number of sites, for a young `serial` or `bigserial`.

## Cost

A gap in every sequence at that site. A site that was forced under an earlier release gets it once, at the upgrade.

## Tests

`test_sequence_does_not_repeat_values_that_another_site_stores` in tests/regression/test_forced_recovery_repair.py.
`test_small_sequence_does_not_repeat_lost_values` in test_forced_recovery_remainders.py shows the remainder, and is expected to fail.
