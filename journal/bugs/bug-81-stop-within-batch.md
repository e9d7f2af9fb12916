# BUG-81: a graceful stop answered a committed batch with 57P01

Found by an independent tester (a model).

**How it showed.** The Sync after `COMMIT, Flush` got 57P01. A Flush after a Sync consumed the 57P01 of the next batch.

**Cause.** Every group of messages outside a transaction counted as a new batch.

**Fix.** A batch lasts until its ReadyForQuery, and a Sync or Flush by itself begins none. If the connection must end within a batch
that has committed a write, the code is 40003. A statement on a node that becomes isolated gets 40001, not 57014.

**Cost.** A stopping node waits up to 5 s for the Sync of an open batch.

**Tests**. `test_batch_outcomes.py`.
