# BUG-102: a former leader handed out values that an advance had skipped

**Found by** a developer (a model), during [the unreleased work](../unreleased_work.md).

**How it showed.** After `interlock_advance_sequence()` or an import at a new leader, a former leader that was elected again without a restart could return values below the advance.
A unit test showed it; it was not run on a cluster.

**Cause.** The new leader starts at the limit of the former leader's lease. An advance below that limit wrote nothing, so the lease stayed valid.

**Fix.** An advance at a node without the lease replaces the counter's token, which ends every lease.

**Cost.** One more written row for such an advance.

**Tests.** `AdvanceEndsTheLeaseOfAFormerLeader` in `tests/unit/sql_site/sequence_counters_test.cc`.
