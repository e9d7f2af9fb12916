# BUG-219: a discarded Parse keeps the previous unnamed statement

**Found by** an independent tester (a model). It came with the fix of [BUG-64](bug-64-connection-memory.md), and is in no release.

**How it showed.** With a full budget, a large unnamed Parse got 53200. After Sync, Bind and Execute ran the previous unnamed `INSERT` again.

**Cause.** The statement's name was discarded with the message's body, and the error preceded the code that drops the unnamed statement.
A failed or canceled check of the catalog preceded it too.

**Fix.** A discarded message keeps its first byte, which is 0 for the unnamed statement. `run_messages()` drops that statement before anything in a Parse can fail.

**Test.** `test_discarded_parse_drops_only_the_unnamed_statement_that_it_replaces` in `tests/cluster/limits/test_connection_memory.py`.
