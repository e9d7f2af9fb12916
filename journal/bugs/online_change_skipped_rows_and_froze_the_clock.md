# An online change made `ON CONFLICT` skip a row, and gave many rows one `clock_timestamp()`

**Found by** an independent tester (a model), as two leads.

**Cause.** `ON CONFLICT DO NOTHING` without a target used every unique index, also one that a failing job would remove. `ADD COLUMN` did not count `clock_timestamp()` as volatile, and stored one value for all existing rows. I first blamed only the chunk, which has one time too.

**Fix.** An index that is being built is no arbiter, as was already so with a target, and a duplicate gets 23505. Such a default now rewrites the table, as in PostgreSQL. The clock advances by a microsecond for each copied row, as in an `UPDATE`. Concurrent chunks can still share values.

**Test.** `test_online_changes.py`.
