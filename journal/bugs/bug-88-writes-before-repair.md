# BUG-88: the repair deleted rows that were acknowledged after a forced recovery

Found by an independent tester (a model).

## Symptom

A site lost a TRUNCATE, and accepted inserts into the old key space until the repair dropped it.

## Cause

The repair ran in the background while the site served.

## Fix

A leader whose site has not recorded the repair of its last forced recovery admits only its maintenance gateway. The record is written once
another site has the same catalog version. Other sites' transactions need no such gate, because they name current table versions.

A gate in the executor was considered first. It would have failed statements during the usual half second of the repair, where this one delays them.

## Cost

After a forced recovery a site needs one other site before it serves, and all of them if it lost a schema change.

## Tests

`test_repair_keeps_rows_that_were_committed_after_recovery` in tests/cluster/recovery/test_forced_recovery_repair.py.
