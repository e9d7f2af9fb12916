# BUG-100: a failed write under an exception handler crashed the node

**Found by** a generator of schemas, during [the unreleased work](../unreleased_work.md).

**How it showed.** A block with an exception handler inserted several rows into a table whose trigger reads by a global key. One row violated a constraint, and the node crashed.

**Cause.** The gateway runs such a trigger in advance for many rows (a probe), and ignores its errors. The lookup of the key's site sent the queued writes too, so the probe
swallowed the round's error. Its requests then read the results of another round.

**Fix.** A probe passes on an error after which the attempt needs a rollback. A routine that fails in that state no longer sends its queue.

**Cost.** None.

**Tests.** `tests/cluster/routines/test_trigger_probes.py`.
