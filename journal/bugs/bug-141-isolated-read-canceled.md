# BUG-141: a SELECT on a node that became isolated got 57014

**Found by** an independent tester (a model).

**How it showed.** A follower was cut off. Its client's snapshot read got "canceling statement due to user request", which is not retryable.

**Cause.** Isolation failed locking attempts but not snapshot reads, so closing the connection canceled the statement.

**Fix.** With [BUG-81](bug-81-stop-within-batch.md): the statement gets 40001.

**Tests.** `test_statement_on_a_node_that_becomes_isolated_is_not_canceled` in `tests/cluster/transactions/test_aborted_reads.py`.
