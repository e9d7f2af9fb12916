# BUG-153: An upsert row took a global key that only a later row released

**Found by** an independent tester (a model), with `tests/cluster/harness/write_generator.py`.

**How it showed.** The upsert succeeded, with unique keys, where PostgreSQL gives 23505.

**Cause.** The gateway writes the net change of a batch's entries, whatever the order of its rows.

**Fix.** If DO UPDATE may change a global key, the gateway replays the reported changes in the order of the rows. Ending the batch at each
change of site was rejected, because of its rounds (BUG-155).

From cluster version 4, a site also reports an empty change for each row that `DO UPDATE ... WHERE` rejects, so that the changes correspond to the rows.
Matching them by the arbiter's key would not work for NULL keys or a reassigned local key.

**Cost.** The gateway decodes the changes of such an upsert twice.

**Tests.** The `released_key` cases of `tests/cluster/sql/test_statement_own_writes.py`.
