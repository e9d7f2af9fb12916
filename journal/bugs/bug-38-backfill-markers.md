# BUG-38: a forced recovery during an index build left a valid index without rows

Found by an independent tester (a model).

## Symptom

A site lost the end of its log during `CREATE INDEX`. The finished index had 1,260,000 of 1,500,000 rows.

## Cause

The job, at another site, counted the lost transactions as done.

## Fix

Each transaction of the backfill writes a marker row, and requires the markers of the site's previous step. So does the publication.
A site loses only a suffix of its log, so its latest markers prove all earlier steps. If one is missing, that site's backfill starts again.

Two options were rejected. One marker after each step misses a loss between the step and its marker. Markers that record the covered range
are impossible, because the range is known only from the transaction's result.

## Cost

One row and up to eight point reads for every 5,000 rows. It needs cluster version 4.

## Tests

`test_index_is_complete_after_a_forced_recovery_during_its_build` in tests/cluster/replication/test_reply_after_snapshot.py.
