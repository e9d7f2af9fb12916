# K-14: a revoked privilege outlasted a stopped clock

**Found by** a review of the project's records. The manual admitted it.

**How it showed.** Only by reading: the monotonic clock stops while a machine is suspended. A node that missed the notice of a `REVOKE` then kept the rest of its 200 ms lease on the catalog.

**Fix.** The lease ends by the monotonic or the wall clock, whichever passes first. So does a session's trust in an advisory lock.

**What remains.** A machine on which both clocks stop. Without any clock, each speculated statement would need a request to the leader, or a `REVOKE` would wait for every silent node.

**Cost.** One more reading of the clock for each round and each use of the lease. A wall clock that jumps ahead by 20 s makes the commits of a lock's holder fail with 55P03 until the next renewal, within 5 s.

**Test.** `CatalogLeaseEndsWhileTheMachineIsSuspended` in `tests/unit/pgwire/scheduling_test.cc`.
