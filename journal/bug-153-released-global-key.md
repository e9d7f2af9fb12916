# BUG-153: An upsert row took a global key that only a later row released

**Found by** an independent tester (a model), with `tests/cluster/write_generator.py`.

**How it showed.** The upsert succeeded, with unique keys, where PostgreSQL gives 23505.

**Cause.** The gateway writes the net change of a batch's entries, whatever the order of its rows.

**Fix.** If DO UPDATE may change a global key, the gateway replays the reported changes in the order of the rows. Ending the batch at each
change of site was rejected, because of its rounds (BUG-155).

**Open.** A site does not report the rows that `DO UPDATE ... WHERE` rejects, so such a batch has no known order, and still succeeds.
Matching the changes by the arbiter's key does not work for NULL keys or a reassigned local key. It needs a new field in the site's result.

**Cost.** The gateway decodes the changes of such an upsert twice.

**Tests.** The `released_key` cases of `tests/regression/test_statement_own_writes.py`.
