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

A row with over 128 MiB of `char` padding still gave 40003, because it is formatted only as the client reads. Its statement now computes that size and fails
with 54000, and a result whose types allow such a row does not share the commit's round. The formatter's limit applies to each value of a large row.

**Cost.** A read in a commit's round may exceed the memory budgets, by what the round returns. A write that returns such types takes one more round.

One array of another type whose text exceeded 128 MiB, such as 80,000 times `1e-1900`, also gave 40003. Arrays of a wide `numeric` or of an enum with long labels
are now measured like `char`, at the cost of that round, and also fail with 54000 in the binary format. Measuring every array would cost a round for each write that returns one.
The others have short elements, or text that is proportional to their stored size, so their limit is 1 GiB, which no round's result reaches.

**Tests**. `test_error_after_commit.py`, and the tests with `commit` in their name in `test_protocol_results.py`.
