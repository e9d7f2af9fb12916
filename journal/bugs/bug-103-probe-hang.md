# BUG-103: the error of a reading trigger hung its statement

**Found by** a generator of triggers, during [the unreleased work](../unreleased_work.md).

**How it showed.** A trigger that only reads raised an error in a write of several rows. The statement ran until its deadline, and got a retryable error instead of the trigger's.

**Cause.** A probe stops at a routine's error, which it must leave to the real run. The read-ahead took that for a wait, and repeated the probe with nothing queued.

**Fix.** The read-ahead ends when a pass queues no operation.

**Cost.** None.

**Tests.** `tests/cluster/routines/test_trigger_probes.py` and `tests/cluster/sql/statements/trigger.sql`.
