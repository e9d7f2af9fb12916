# BUG-02: A caught error discarded the moves and key checks of a WITH query

**Found by** an independent tester (a model).

**How it showed.** `WITH m AS (UPDATE wagons SET site = 2 RETURNING ...) INSERT ... parse_integer(label)` committed without the moved rows,
once the function's handler caught an error. Other writes left orphans, or rows without an entry of their global key.

**Cause.** All statements of an execution shared one buffer of changed rows. A rollback to a savepoint cleared the caller's changes with the
routine's, and a routine's write completed the caller's changes too early.

**Fix.** Moves and entries follow each write, so the buffer is empty whenever a routine runs. Each run of a statement keeps its actions,
checks and AFTER triggers in a `CompletionRun` on the stack, which an error unwinds with exactly the statements that it rolls back. While
one exists, COMMIT cannot join a round. A savepoint, a last round or the end of an execution fails if the buffer has rows. Restoring the
buffer's length at a rollback was considered and rejected: it leaves BUG-39.

**Cost.** One round for each WITH query that nothing reads and whose sites report changes.

**Tests.** `tests/cluster/integrity/test_write_completion.py` and `tests/cluster/sql/statements/write_completion.sql`.
