# The journal

Each page records one design decision or measurement: the problem, the options with their numbers, and what failed. [`bugs/`](bugs) has the cause of each bug.
A page describes the product as it was then. The README lists the [bugs that are open](../README.md#known-issues).

## Commit, locks and reads

- [The commit protocol: where it departs from the starting design](commit_protocol.md)
- [The lock table](lock_table.md)
- [When to lock, and whom to serve first](lock_scheduling.md)
- [Locks by column](column_locks.md)
- [Waits for remembered locks](predicted_locks.md)
- [Statements that lock a whole table](table_locks.md)
- [Requests for an advisory lock, in batches](advisory_lock_batches.md)
- [Progress under contention](progress.md)
- [Savepoints](savepoints.md)
- [Statement numbers](statement_numbers.md)
- [The site reads the clock](site_clock.md)
- [Reads without locks](snapshots.md)
- [Searches](searches.md)
- [Speculative statements](speculation.md)
- [One router at the gateway](router.md)
- [The catalog belongs to the transaction](transaction_catalog.md)
- [The catalog under faults](catalog_under_faults.md)

## Tuning and overload

- [The timeout learner](learner.md)
- [Trials of one candidate](tuner_trials.md)
- [The tuner beside priority](tuner_with_priority.md)
- [The tuner beside a backlog, and under overload](tuner_backlog.md)
- [Admission control, and a slow site](admission_control.md)
- [Background work beside bookings](background_work.md)
- [Silent sites and failovers](silent_sites.md)
- [Bounded work and explicit state](bounded_work.md)
- [One meter for memory and work](query_meter.md)
- [Which limits are unavoidable](limits.md)

## Replication and recovery

- [Membership changes](membership.md)
- [The restart rule](restart_rule.md)
- [The position record](position_record.md)
- [A graceful restart while another node is down](graceful_restart.md)
- [Partial failures](partial_failures.md)
- [A setting that requires acceptance](required_acceptance.md)
- [Refusing an operator's mistakes](operator_mistakes.md)
- [One recovery job](recovery_job.md)
- [Restoring one lost site](restore_site.md)
- [Archives and change feeds](log_readers.md)
- [The cluster version](cluster_version.md)
- [Raising the minimum cluster version to 4](minimum_cluster_version.md)

## Topology and survival

- [Regions](regions.md)
- [Adding and retiring sites](site_changes.md)
- [Returning clients to a restarted node](client_rebalancing.md)
- [Surviving the loss of a region: the specification](survival_specification.md)
- [The model of surviving a region's loss](survival_model.md)
- [A second review of the survival specification](survival_review.md)
- [Voters in three regions](survival_voters.md)
- [Building `standby`](standby.md)
- [The invariants of `standby`](standby_invariants.md)
- [A restart without every witness](restart_without_witnesses.md)
- [Bookings after a takeover](takeover_under_load.md)
- [Provisional commits](provisional_commits.md)
- [One stream for mirrors and witnesses](stream_format.md)

## Mirrors and storage

- [The change stream and mirrors](mirrors.md)
- [Mirrors on every node](mirrors_on_every_node.md)
- [Where a mirror keeps its rows](mirror_layouts.md)
- [One copy of the change stream for each WAN link](mirror_relay.md)
- [Pages of a copy go below the stream, and are shared](shared_copy_pages.md)
- [Replicated tables](replicated_tables.md)
- [The log store: one frame for each sync](log_store.md)
- [The row store: a write-back layer above RocksDB](row_store.md)
- [Tombstones](tombstones.md)
- [History beyond memory](history_beyond_memory.md)

## CPU time

- [CPU per booking](cpu_per_booking.md)
- [A profile-guided build, and why `procedure` costs more](profile_guided_build.md)
- [Batching in the event loops](event_loop.md)
- [The format of flat records](flat_records.md)
- [A gateway's cost for each statement](gateway_statements.md)
- [The SQL thread's time, and what ORMs send](sql_thread.md)
- [The saturated replica thread](replica_thread.md)
- [Recovering peer connections after a partition](peer_connections.md)
- [Merging a batch into one round](pipelined-sessions.md)
- [Paths other than the multi-site booking](client_paths.md)
- [Why `statements --mirrored` became slower in 0.3.1](mirrored_slowdown.md)

## Jobs

- [One job runner](job_runner.md)
- [Index builds as jobs, and the repair of catalogs](index_jobs.md)
- [Online schema changes](online_schema_changes.md)
- [A rewrite under load](rewrite_under_load.md)
- [Partitioned UPDATE and DELETE](partitioned_statements.md)
- [Staged loads](staged_loads.md)
- [Row expiry](row_expiry.md)
- [Resumable import](import.md)

## SQL

- [The SQL executor](sql_executor.md)
- [The SQL planner](sql_planner.md)
- [SQL values, rows and the programs that run at a site](sql_site_programs.md)
- [Binding, rewriting and join order](binder_and_rewrites.md)
- [The types `void`, `name` and `xid`, and binder versions](binder_versions.md)
- [Late binding of PL/pgSQL](late_binding.md)
- [Overloaded routines](overloading.md)
- [Functions that decide](deciding_functions.md)
- [Types and functions](types.md)
- [Regular expressions](regular_expressions.md)
- [Sequences](sequences.md)
- [Moving a sequence whose sites hand out values out of order](sequence_moves.md)
- [Foreign keys, global keys and moving rows](constraints-across-sites.md)
- [Exclusion constraints without false conflicts](exclusion_constraints.md)
- [Delivering notifications](notifications.md)
- [pg_catalog, schemas and enums](system-catalog.md)
- [Several databases](databases.md)
- [Temporary objects, and long migrations](temporary_objects.md)
- [Privileges and activity views](access_and_activity.md)
- [Naming the tables that cost round trips](placement_view.md)

## Testing

- [Simulating the production code](simulation.md)
- [Simulating constraints, triggers and schema changes together](integrity_simulation.md)
- [A generator of combined writes](write_generator.md)
- [Layout and scheduling of the cluster tests](test_layout.md)
- [Making CI faster](faster_ci.md)
- [Intermittent test failures](intermittent_failures.md)
- [The local cluster, the WAN proxy and the build](local_cluster.md)
- [Checking the promises with real processes](fault_checks.md)
- [An independent check of `standby`](standby_fault_check.md)
- [An independent check of loads, exclusion constraints, searches and routines](feature_fault_check.md)
- [An independent check of databases, temporary objects and searches](database_fault_check.md)
- [An independent check of 0.4.0](release_fault_check.md)
- [The independent defect tests](defect_suite.md)
- [Wrong answers: a comparison with PostgreSQL](wrong_answers.md)
- [A new user's run](new_user_run.md)

## Measurements and reviews

- [What the first fixes of 0.4.1 cost the bookings](cost_of_first_fixes.md)
- [The whole target on separate machines](whole_target.md)
- [Where the time goes at full size](where_the_time_goes.md)
- [Figures of earlier commits and releases](earlier_figures.md)
- [Baseline](baseline.md)
- [Comparison with 0.2.0](comparison_with_0_2.md)
- [What the fixes of 0.3.1 cost](cost_of_0_3_1.md)
- [The postgres_fdw peer](postgres_fdw_peer.md)
- [Design review](design_review.md)
- [Review against outside specifications](specification_review.md)
- [The work after b6757cc, and what was ported from it](unreleased_work.md)
