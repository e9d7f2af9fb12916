# BUG-76: tests missed known failures, were loosened, or skip themselves

**Found by** an independent tester (a model), by reading the tests and their history. A reviewer (a model) who had not written the changes checked them.

## The history checker

It accepted a hang of 25 s that ended in 40001, judged no progress during an outage, and excused a closed connection by any earlier fault of its node.
Commit 6ad31657 adds the anomalies `stall` and `halted_site`, and narrows the excuse. `tests/cluster/transactions/test_history_checker.py` has cases for each.
The review read the change and found no error. A transaction that overlaps a fault of its own node is still excused for any duration, and both limits are wall time.

## Loosened tests

| Test | Evidence | Result |
|---|---|---|
| The wait in `test_integrity.py`, 120 to 150 s | The commit gives no reason | Restored |
| The tuner's restart test accepts `peers` | A site that misses the winning trial logs only that, as the manual says, so the earlier wait was wrong | Kept. It now also requires a winning trial at some site |
| `RecoversFromShortTimeouts`, 1.1 to 0.95 times the rate and 0.1 to 0.25 of the aborts | With priority, three seeds give 1.06, 1.04 and 1.05 times the rate, and about 0.16 of the aborts. Fixed timeouts of 100 and 400 ms commit less than the tuned table | Kept: the earlier bounds are false, and these leave 9% and 50% for other seeds. The variant without priority has the earlier bounds |
| The retried read after a heal in `test_replicated_tables.py` | 300 reads just after the heal got the documented 40001 for a row in doubt in 12 of 24 runs, so the earlier form was wrong. One read that succeeds did not exclude a later failure | It waits until all sites reach each other, and no read is retried. Those reads then failed in 0 of 24 runs |

## Later changes

A second reviewer (a model), who wrote none of these, checked them.

| Change | Evidence | Result |
|---|---|---|
| Three tests wait 5 s longer | Each must outlast a site's retention, which rose from 10 to 15 s. Their assertions are unchanged | As strict |
| `test_long_read_survives_partition_just_after_its_start` skips after a 40001 that comes 15 s or more after its start | It was a non-strict expected failure. On 0.3.0 it fails after 13 s, so a machine that is 2 s slower would skip the defect | Kept. `SiteRetentionTest` shows it in virtual time, and fails with a retention of 10 s |
| `test_results_of_waiting_rounds_have_bounded_memory` skips after 24 s, if memory stayed below 1,024 MiB | It is new. The defect needs 1,200 MB of results, and both cases fail on 0.3.0 | Kept |
| `test_long_read_privileges.py` expects 40001 for a dropped routine | The code is still exact, no row is returned, and the manual states it. No case had 42501 for a dropped routine any more | Kept. A case without the privilege gets 42501, and the retry of the 40001 gets 42883 |
| `create_legs()` runs a `DELETE` at site 2 | It changes no row, and waits for the creation's decision. The lost commits still follow the copy | As strict |

The known issues were compared with the expected failures. Tests were added for three rows that had none, of which BUG-311's has since been fixed, and for three claims whose tests passed or were missing:
the table `recovered_*`, a path that is computed after a write, and the reserved names of routines. The remainders of BUG-315 and BUG-357 got a row and a test. That of BUG-331 starved nothing.

| Test | Without its fix |
|---|---|
| `AdoptsALongerRouteWithinAMinute`, `AdoptsFurtherLongerRoutes` | Both fail without the change of 86dd9077 |
| `AdoptingAnotherSendersQueueAddsNoDelay` | It guards against a side effect of that fix, so it passes without it. If the window doubles after an adoption, it fails with 1,658 ms |
| `RestartedNodeContinuesABackfill`, `BackfillContinuesAfterTheLeaderDropsItsFirstEntries` | Both fail without the change of 6cca6b62 |
| `DeliversItsLastBytesAfterAPauseWithinTheWriteTimeout` | It fails with and without TLS if the stream has one timeout of 3 s |

## Changes with the last fixes of forced recovery

A third reviewer (a model), who wrote none of them, checked commits 1b9a40c4, 6c482574 and 5e507a6e. Nobody else has checked the restorations.
The fix of [BUG-352](bug-352-replica-lost-decision.md) was undone afterwards, so its test has one case again, and is expected to fail.

| Change | Evidence | Result |
|---|---|---|
| `test_divergent_copies_are_logged_and_truncation_makes_them_equal` uses BUG-210's restore, with 2 sites instead of 3 | The fix of BUG-352 removed its earlier way to get copies that differ. It now also asserts their row counts. But it waited up to 60 s for the right rows, and had lost the later write from another site | The move is kept. Restored: the first read that has the later write must be exact |
| `test_copies_are_equal_after_a_lost_commit_decision` makes one attempt | It passed without a repair if the decision reached site 2 before the signal. It had lost the later write too | Restored: up to 5 attempts, of which one must log the repair of site 2's copy, and the later write |
| The same test waits up to 120 s for equal copies | The earlier form compared them after the first write, and passed on the fix in its one run. But site 1 may serve before it reaches site 2, and the manual says that the copies differ until then | Kept, and weaker in this respect: no test shows that interval. It has four cases instead of one, exact rows and a read by an index |
| `test_setval_of_unreachable_site_is_repeated` shares its setup with a new test | The fault, the assertion and the strict mark are unchanged | As strict |
| `test_restored_site_repairs_before_it_serves` uses `restore_cluster()` | The options, timeouts and assertions are unchanged | As strict |
| The mock of `site_recovery_test.cc` returns an empty lineage | The repair now reads it. No assertion changed | As strict |
| 5e507a6e | It only adds a test | As strict |

Without the fix, `committed_site_down` completes its setup and fails at site 1's copy. All three sites then apply a later write, and only site 3 has the row of the lost commit.

## Two network tests under load

`DoesNotDelayOneStreamBehindAnother` and `DeliversABacklogInOrder` failed once, at a load of about 200. Both fail with the same log lines on a core that they share with 30 busy loops.
One thread runs both nodes and their proxy. While it copied 70 to 160 MB, the timeouts of 3 s for a connection and 5 s for a handshake expired, although neither node had run. The connection was dropped with its messages,
as it should be, and these tests send each message once. So the tests were wrong: the nodes' timers now advance by at most 100 ms in a turn of the loop.
Sizes, assertions and the limit of 30 s are unchanged, and all 12 tests pass beside the same busy loops. The change was made by the second reviewer.

A third reviewer (a model), who did not write it, found one test less strict. `KeepsAnAcknowledgedConnection` waited 2.5 s of wall time, in which the timers of a loaded machine
could advance by less than the acknowledgement timeout of 1.5 s, so it could pass without an acknowledgement. It now waits 2.5 s of the timers' time. The other 11 tests wait for events, and are as strict
about what is delivered. None can now fail because a node blocks its thread for several seconds, which they could not tell from load before.

## A round trip of 1 s

The manual's limit of 600 ms is no regression. With two sites, 0.3.0 and this release both commit at 600, 800 and 900 ms. At 1,000 and 1,200 ms the sites of both connect, but
0.3.0 cannot create a table, and this release creates it and cannot insert at the other site. Each such statement reaches its deadline of 25 s. The cause was not traced.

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
- Five tests skip themselves: without the built simulator, user namespaces, `INTERLOCK_NODE_MODULES`, a non-loopback address or `INTERLOCK_PREVIOUS_EXECUTABLE`. Two more can skip on a slow machine, as above.
- No test shows a global key whose comparison fails 10 times, or its repair before cluster version 4.
- The simulation has no forced recovery, real stores or threads, and its upgrades run one build on both sides.
- Two outside tests of a commit beside a snapshot's installation fail at their precondition, a line in the follower's log. So does their control. The cause was not traced.
