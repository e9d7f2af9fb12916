# BUG-76: tests miss known failures, were loosened, or skip themselves

**Found by** an independent tester (a model).

**How it showed.** By reading the tests and their history:

- The history checker accepts a hang of 25 s that ends in 40001, and does not judge progress during an outage.
- CI runs 100 seeds with progress clients, against a failure rate of 1 in 3,500.
- The sanitizers do not run the SQL suites, and ThreadSanitizer hides every race with a RocksDB frame.
- The tuner's restart test (b00f1ef), `RecoversFromShortTimeouts` and a wait in `test_integrity.py` (df52366) were loosened.
- Two safety rules have no planted defect: a new leader's speculation sees earlier terms' commits, and a large result waits for uncertain writes.
- Three tests skip themselves: without user namespaces, without `INTERLOCK_NODE_MODULES`, and without a non-loopback address.
- The simulation has no forced recovery, real stores or threads, and its upgrades run one build on both sides.

**Cause.** One for each.

**Open.** No fix was attempted yet. Commit 344e2b7 has a `stall` check for the first.

**Tests.** `test_hang_without_a_fault_is_an_anomaly` in `tests/cluster/test_history_checker.py`, expected to fail. The other gaps have no test.
