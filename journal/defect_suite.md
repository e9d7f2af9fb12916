# The independent defect tests

Independent testers (models) wrote 557 tests for the defects of releases up to ed55474. They are not in the repository. One run at 2bb3edd5, four files at a time on an overloaded machine,
passed 528, among them all for the bugs that were open at ed55474. Six slow ones and three that need a PostgreSQL URL did not run. These 20 failed:

| Tests | Cause | Evidence |
|---|---|---|
| 5 of `test_replicate_schema_changes.py` | They derive the example's path from that of the program, which was a copy elsewhere | They pass with `build/interlock` |
| 4 of `test_upgraded_routines.py` | They need a build of 0.2.0 | Not run. The repository's file of that name opens stored definitions of the releases |
| 2 of `test_booking_takes_one_round_trip` | They measured 1.9 and 2.0 round trips of 200 ms against a limit of 1.8, at a load average of 85 on 32 cores | One further run passed. They were not run on an idle machine |
| 2 of `test_commit_is_answered_after_its_node_installs_a_snapshot` | The answer arrives before the node logs its snapshot, and the test reads the log at once | With a wait for that line, as in `test_reply_after_snapshot.py`, both pass |
| 2 of `test_full_disk_does_not_abort_a_running_node` | They inject the fault into a mirror's RocksDB files, which mirrors no longer have | The repository's test of that name uses the new files |
| `test_stop_witness.py` | A known issue of the README | It failed at ed55474 too |
| 4 of `test_known_sql_differences.py` | [BUG-60](bugs/bug-60-small-differences.md#left-as-expected-failures): one refusal in the README, and three differences that PostgreSQL leaves unspecified or the manual lists | They failed at ed55474 too |
