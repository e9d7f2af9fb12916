# Bugs that stayed open after the round on 0.4.0

Independent testers (models) found the lettered ids on real processes. A reviewer (a model) collected the ids with K from the project's own records.
Most causes come from reading the code, so confirm them. Nobody tried a fix in this round, unless the line links to a page that says so.
The [README](../../README.md#known-issues) has each bug's workaround and test. The decided limits are in [limits.md](../limits.md). Among them is the rest of K-19: a takeover needs every other site.

## Lost data

| Id | Cause |
|---|---|
| K-6 | Rolled-back volumes have no mark, so after a reboot they elect a leader whose later term overwrites a current disk. [A fix exists to try](site_served_from_rolled_back_volumes.md) |

## Wrong answers

| Id | Cause |
|---|---|
| None | An import notices a lost log only by [a report that it may not read, and a record that may be lost](import_skips_lost_rows.md) |
| K-8 | Only the zones that the gateway knows an operation to use [are compared](sites_used_other_zone_rules.md) |
| OPS-9 | 0.4.0 changed the meaning of two expressions that [an index of 0.3.1 can have](upgrade_captured_calls_of_routines.md) |
| K-11 | Checks and actions run for all rows of a level, and [not row by row](checks_followed_every_action.md) |
| CLI-14 | `shows_row_timing()` ignores outputs that can fail, so `open_cursor()` [reads all rows first](routine_state_after_handler.md) |
| K-68 | A locking query computes rows before they are fetched. A recursive query above 8 MiB is computed whole |
| K-12 | A subquery's read-ahead [takes chunks of the `WITH` query's rows](with_query_computed_unneeded_rows.md). At cluster version 4, a cursor runs a set-returning function whole |
| MON-1 | `/health` reports a standby as serving. Followers and standbys of a protected site report `is_protected` as false |
| MON-3 | `listEndedProblems()` in `health.js` takes every problem that vanishes for a return. A replacement is first shown as down |
| MON-6 | A stale page keeps its last statement on protection. A live page shows it for up to 2 s beside a site that does not answer |
| MON-8 | Not traced. In one of two runs each of a region's loss and of `move-site`, a running site or node was reported as down |

## Security

| Id | Cause |
|---|---|
| K-16 | [Users have no quotas](unread_results_took_all_temporary_space.md) for the schema lock or the parser |

## Outages, hangs and starvation

| Id | Cause |
|---|---|
| STR-5 | Each new wait runs `LockTable::find_cycle()`, whose `get_blocking_waiters()` sorts the whole queue before the limit of 512 edges applies. Waits restart each second, so the leader's work is quadratic. `LockWaits::extend_wait()` and `expire_waits_for_table_lockers()` are alike |
| STR-6 | `LockWaits::get_lock_rows()` formats all earlier waiters for each waiter, on the thread that sends heartbeats: 3 million ids for 2,500 waiters |
| STR-3 | `WorkerPool::assign_slots()` shares the slots equally among up to 1,024 scans, and new ones go first. Admission does not see the workers, and a retry's age gives it no slot |
| STR-4 | A reservation with a conflict queues twice for the mutex of `SequenceClient::update_counters()`. Each wait is a new transaction with a fixed timeout of 2 s, in which the client's retry has no age |
| STR-7 | `LockWaits::extend_wait()` sets `has_stalled` only for a waiter that outranks all holders and earlier waiters. The others time out, and their retries take their other locks again |
| STR-8 | `RemoteAdmission` regulates the leader's delay to 40 ms, and `GatewayAdmission` lowers its limit at any delay above 20 ms, so that limit stays at `min_limit`. Four sites had equal closed-loop pools, and all remote rows were at site 1, whose processor was the bottleneck. It had 0.86 of another site's rate with 200 connections a site, and 0.07 to 0.22 with 1,000 to 1,500 |
| RST-2 | `Consensus::receive_stop_response()` chooses no witness if a majority answers, and the reboot erases the position record. 0.4.0 resumed. [Keeping both records is unsafe](position_record_first_review.md) |
| RST-9 | Likely: the node has caught up with a leader of the old voters, so `Follower::has_missed_voter_change()` is false, and the real leader starts no new incarnation for it. The test shows it in about 2 of 3 runs |
| REG-5 | The takeover needs the lost site's answer, and [its removal needs the takeover](site_lost_with_standby_region.md) |
| K-21 | A refusal counts if the node [still believes that it leads](deposed_leader_refused_for_old_disks.md). It should count only after a majority has confirmed that leadership again |
| K-28 | The recovery's steps are [sequential, need every site, and ship every key to the driver](../recovery_job.md#speed) |
| K-23, K-47 | [A rewrite is not paced enough](../rewrite_under_load.md), and stops its table twice. About 2,000 lock timeouts a second once outlasted it, for which the tuner is suspected |
| K-24 | The standby had [a cold cache and a busy host](../whole_target.md#the-third-run), and committed 72 of 1,500 bookings a second |
| K-26, K-46 | The log is [one ordered stream](../standby_fault_check.md#limits-that-remain). A transaction of 48 MB once caused a takeover, whose later fix was shown only in the simulation |
| K-30 | [Neither is detected](../partial_failures.md#open-problems). With disk reads of 1 ms, bookings reach 3,999 of 6,000 a second, [for an unknown cause](../history_beyond_memory.md) |
| K-31 | Younger transactions [borrow the age of a pattern](bug-62-retry-starvation.md#still-open) |
| K-35 | Likely: old retries [overtake a writer with shared locks](../tuner_trials.md#what-remains), and new readers queue behind that writer |
| K-39 | A wait for a remembered lock behind a young holder [cannot be told from a deadlock](../predicted_locks.md) |
| K-37 | Each `nextval()` waits for its own commit in another region |
| USR-5 | A chunk is never split, because concurrent imports [recognize only equal chunks](usr-05-import-with-row-trigger.md) |

## Errors and small differences

| Id | Cause |
|---|---|
| K-27 | The member with the whole log [cannot campaign](bug-73-feed-on-rebuilt-leader.md). A new archive starts at [an entry that other nodes may lack](reader_started_before_it_was_logged.md) |
| K-32 | A learner is removed [without a wait for its clients](canceled-join-with-clients.md) |
| K-34 | Clients also get 53200, 57014, 55P03 and 40003, as after a takeover that committed, a site's graceful stop, or [an exceeded budget for replies](unlimited-queued-replies.md) |
| USR-4 | `SnapshotService::relay_read()` refuses a read once the site counts as unreachable, after about 2 s. A takeover only starts then |
| K-38 | A silent site's write [may have preceded the read](bug-99-long-read-after-partition.md). A Raft snapshot [lacks the versions of long reads](bug-196-lost-holds.md) |
| MON-2 | A standby checks no user against its catalog, as if it were recovering |
| MON-4 | The page ignores `region` and `home_region` of `/status` |
| MON-5 | `findOwnProblem()` returns `node.problem` first, which has no remedy |
| MON-7 | The header uses the site's count of retries, and the card the sessions', which omits statements outside a block |
| MON-9 | Only the coordinator records latencies, and a read of a snapshot does not reach it |
| FIX-1 | The check of a routine's objects [does not tell a compatible change](late_routine_refused_second_call.md) from one that outdates its binding |
| K-60 | A claim [waits for the lock on the other copy](bug-48-explicit-locks.md). The locks of a refused claim [count after `ROLLBACK TO`](bug-49-skip-locked.md) |
| K-61 | A read-only transaction [cannot validate its earlier reads](bug-291-read-only-lock-table.md). A repeated block [takes the schema lock first](bug-357-schema-block-locks-first.md) |
| K-62 | The chunks of two earlier imports [are not found again](bug-399-third-import-around-similar-rows.md) |
| K-63 | These are refused: [a path that changes in a loop](bug-51-scope-changes.md), [a built-in function's name](bug-46-routine-named-as-builtin.md), [a changed row below `LIMIT`](locking_query_returned_changed_rows.md), and [Sequelize's temporary function](bug-328-sequelize-find-or-create.md) |
| K-64 | [Small differences from PostgreSQL](bug-60-small-differences.md) |
| K-65 | A move changes connected rows in one transaction, so it gets 54000 above 50,000 of them, and 23503 for a row with two moving parents |
| K-66 | `ALTER TYPE` waits for a whole load. The count of rows before an online change can miss a recent commit |
| K-67 | 0A000 for an upsert's domain check, a cursor's fetch after `RENAME`, and a partitioned statement with a sequence. A dumped old routine that uses `void` as text gets 42883 |

## Unexplained failures and gaps in the checks

| Id | What is known |
|---|---|
| K-43, K-44 | `test_learned_table_survives_a_restart` failed with slow syncs, and 14 tests at a load average above 400. [Not all were examined](../intermittent_failures.md) |
| K-45 | A run of the `make optimized` build [hung once](../profile_guided_build.md). GCC 12 has miscompiled coroutines before |
| K-48 | [Untraced stalls](../whole_target.md): a site 18 s behind, searches that time out without a fault, and a second gap in commits after a failover |
| K-49 | A history check found [an anomaly during site changes](../site_changes.md), whose details are lost. A new database [once was not empty](../database_fault_check.md) |
| K-50 | At a round trip of 1 s, statements [reached their deadline](bug-76-test-gaps.md#a-round-trip-of-1-s) |
| K-51, K-53 | The history checker excuses a stale read of an aborted locking batch if rows move. It counts a partition under `standby` as a node's fault |
| K-55 | The simulation allows 40003 at a removed standby, 57P01 at joining nodes, and aborts at a change of survival. It stops removed nodes before its checks |
| K-56 | Seven planted defects were removed without a recorded replacement: `stale_table_version`, `catalog_stale_read_after_change`, `catalog_stale_read_without_lease`, `catalog_prepare_not_reported`, `load_chunk_marker_ignored`, `site_change_site_not_empty`, and the epoch check of `recovery_loss_keeps_epoch` |
| K-58 | A test tolerates 0.4 MB/s against the manual's 0.5, and runs with survival get wider bounds on latency |
| K-59 | CI never upgrades from a real earlier executable, and runs only 200 seeds with progress clients. The model in `tests/model/survival` has superseded rules |

## Leads without a test

Each was seen once, or only read.

- Outside a transaction block, `FOR ... FOR UPDATE` in a `DO` or `CALL` fetches 10 rows where PostgreSQL fetches 1.
- A read-only procedure that commits, turns `READ ONLY` off and writes gets XX000.
- Two sites that are both gone cannot be removed, because each `remove-site --force` needs the other.
- `ALTER TYPE ... RENAME VALUE` gets 0A000 if any default both calls a routine and has the label as a string.
- `ON CONFLICT ON CONSTRAINT` takes a unique index that has the name of a foreign key, where PostgreSQL gives 42809.
- N concurrent reads of `pg_stat_activity` need memory for N² rows: 1.2 GB with 2,000 clients.
- The web page's matrix of aborts uses row positions as site numbers, which is wrong after a site is retired.
