# BUG-82: a command tag preceded a failed implicit commit

Found by an independent tester (a model).

**How it showed.** An INSERT with a violated deferred key got `INSERT 0 1`, and then 23503.

**Cause.** COMMIT delivered every result before it ran the deferred checks.

**Fix.** The last result stays withheld during deferred checks and the completion of WITH HOLD cursors.

**Cost.** None.

**Tests**. `test_failed_implicit_commit_has_no_command_tag` in `test_batch_outcomes.py`.
