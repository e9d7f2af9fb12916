# CLI-4: a committed transaction lost the notifications of a cursor

**Found by** an independent tester (a model), on release 0.4.0.

**How it showed.** One batch fetched from a cursor that calls `pg_notify()`, and then updated a locked row. The server repeated the `UPDATE` after a lock timeout. The transaction committed without a notification.

**Cause.** A call had the number of the transaction's latest statement, the `FETCH`. The delivery of the cursor's rows was recorded with the number of the `DECLARE`. So the calls counted as undelivered, and the repetition discarded them.

**Fix.** Both use the position of the statement that makes the call, `Scheduler::get_task_position()`.

**Cost.** None.

**Test.** `test_notifications_are_sent_once_across_a_lock_timeout` in `tests/cluster/routines/test_repeated_effects.py`.
