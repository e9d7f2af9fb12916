# BUG-16: a committed batch was reported as failed

Found by an independent tester (a model).

**How it showed.** `BEGIN; INSERT; SELECT; COMMIT` with a fetch size got 53200 after its commit, while cursors filled the node's memory.

**Cause.** Only a write was exempt from memory errors after its last round, but a read can share the round of the commit.
From reading, the same held for a sort's memory and temporary file; sorts of 90 MB in 16 MiB did not show it.
A row too large to format closed the connection with 54000 after a
commit, or before one that was then still sent.

**Fix.** The scheduler tells every statement and the portal that the round has committed, and they then neither spill nor fail.
If a result is lost all the same, the connection ends with 40003, which does not deny the commit. No commit is sent once the
client has received a fatal error.

**Cost.** A read in a commit's round may exceed the memory budgets, by what the round returns. A row above 128 MiB of text
still gives 40003 rather than its result: it is formatted only as the client reads.

**Tests** (in `tests/regression`). `test_error_after_commit.py`, and the tests with `commit` in their name in `test_protocol_results.py`.

**Open.** `test_committed_write_with_an_oversized_row_has_a_definite_outcome` in `test_open_session_defects.py` shows that 40003, and is expected to fail. No fix was attempted yet.
