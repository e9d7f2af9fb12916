# BUG-394: after a forced recovery, a sequence repeated the ids of a surviving import

**Found by** an independent tester (a model). 0.3.0 has it too.

**How it showed.** `interlock import` stored ids at site 2, and advanced every site's counter. Site 1 lost its advance and was forced. 100 of its next 100 ids were duplicates.

**Cause.** The repair repeated only the other sites' origins, which `setval()` writes. An advance changes only positions.

**Fix.** The site also continues 2^22 positions beyond the last value of each site whose `setval()` it would repeat.
It skips no eighth from there: that site may have skipped one itself, and a few recoveries would take a `bigint` sequence past an `integer` column.

**Cost.** If such a site has nearly exhausted its values, the sequence is suspended at the forced site too.

**Limit.** As with `setval()`, the advance is missed if every site that has it is down during the repair, or if no other site has a counter (BUG-431).

**Test.** `test_forced_site_continues_beyond_imported_ids` in `tests/cluster/recovery/test_forced_recovery_sequences.py`.
