# BUG-105: a lock wait ended up to 25% before lock_timeout

**Found by** a developer (a model), during [the unreleased work](../unreleased_work.md).

**How it showed.** A `DELETE` with `lock_timeout = '2s'` got 40P01 after 1.55 s.

**Cause.** The jitter of learned timeouts also applied to the client's.

**Fix.** Jitter only lengthens a timeout that the client chose.

**Cost.** Such a wait lasts 12.5% longer on average.

**Tests.** `tests/cluster/locks/test_lock_timeout_duration.py`.
