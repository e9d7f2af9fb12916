# BUG-76: tests missed known failures, were loosened, or skip themselves

**Found by** an independent tester (a model), by reading the tests and their history. A reviewer (a model) who had not written the changes checked them.

## The history checker

It accepted a hang of 25 s that ended in 40001, judged no progress during an outage, and excused a closed connection by any earlier fault of its node.
Commit 6ad31657 adds the anomalies `stall` and `halted_site`, and narrows the excuse. `tests/cluster/test_history_checker.py` has cases for each.
The review read the change and found no error. A transaction that overlaps a fault of its own node is still excused for any duration, and both limits are wall time.

## Loosened tests

| Test | Evidence | Result |
|---|---|---|
| The wait in `test_integrity.py`, 120 to 150 s | The commit gives no reason | Restored |
| The tuner's restart test accepts `peers` | A site that misses the winning trial logs only that, as the manual says, so the earlier wait was wrong | Kept. It now also requires a winning trial at some site |
| `RecoversFromShortTimeouts`, 1.1 to 0.95 times the rate and 0.1 to 0.25 of the aborts | With priority, three seeds give 1.06, 1.04 and 1.05 times the rate, and about 0.16 of the aborts. Fixed timeouts of 100 and 400 ms commit less than the tuned table | Kept: the earlier bounds are false, and these leave 9% and 50% for other seeds. The variant without priority has the earlier bounds |
| The retried read after a heal in `test_replicated_tables.py` | 300 reads just after the heal got the documented 40001 for a row in doubt in 12 of 24 runs, so the earlier form was wrong. One read that succeeds did not exclude a later failure | It waits until all sites reach each other, and no read is retried. Those reads then failed in 0 of 24 runs |

## Planted defects

| Defect | Before | Now |
|---|---|---|
| `race_earlier_term_votes`, `race_large_result_not_settled` | Their rules had none | Scripted races |
| `race_unconfirmed_clock` | Seed 13,972: the catalog check confirms the home leader first | A race that reads from another site |
| `race_failover_restores_masks_only` | Random seeds did not catch it in 3 minutes of 6 jobs on a busy machine | A scripted race |
| `unconfirmed_read`, now a protocol case | No step-down | A second case has one, and fails with the former patch |

Three earlier races did not take place on a connection with the extended protocol: `ROLLBACK; BEGIN` failed unnoticed. A failed preparation is now a violation.
Of the defects that random seeds catch, the latest were `history_during_replay` at seed 588, `speculation_follower_behind_position` at 494, `no_duplicate_filter` at 233 and `figure_8` at 230. The search covers 50,000.

## Sanitizers

`make sanitize` runs the SQL suites and the generator of writes under ASan and UBSan. Their first complete run had no report.

Seed 55 of that build exceeded the simulator's 120 s of CPU time. All nodes of a site were isolated, and each client reconnected every 0.3 ms of simulated time.
A client now waits 20 ms after a refused connection, as it does for a stopped node. The limit and the checks are unchanged.

## Open

- CI runs 200 seeds with progress clients, against a failure rate of 1 in 3,500.
- ThreadSanitizer hides every race with a RocksDB frame, because Debian's build is not instrumented.
- Three tests skip themselves: without user namespaces, without `INTERLOCK_NODE_MODULES`, and without a non-loopback address.
- Two tests of `peer_network_test.cc` failed once, at a load of about 200 on 32 cores. Their logs show a handshake's timeout of 5 s, probably while their only thread filled 70 to 160 MB of messages.
- The simulation has no forced recovery, real stores or threads, and its upgrades run one build on both sides.
