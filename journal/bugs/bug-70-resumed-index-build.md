# BUG-70: a resumed index build retried a data error without end

Found by an independent tester (a model).

## Symptom

The node of `CREATE INDEX ... ((code::integer))` was killed, and one row had 'n/a'. The leader retried every 5 s, and the row could not be deleted.

## Cause

The background driver rolled back only for the error classes 23 and 54.

## Fix

It rolls back for every class except those that rows cannot cause, such as resources and cancellation. There is no cost.

## Tests

tests/cluster/schema/test_abandoned_index_build.py.
