# BUG-196: a long read lost its versions (partly open)

**Found by** an independent tester (a model).

**How it showed.** A `READ ONLY DEFERRABLE` transaction got 40001, "no longer has the rows of the transaction's snapshot", in three cases that the manual does not except.

| Trigger | Cause | State |
|---|---|---|
| A follower was paused for 17 s, and later led | Its first entry after the pause expired the hold, before it applied those that renewed it | Fixed: a gap between a node's entries counts as 5 s at most |
| A follower installed a snapshot, and later led | A snapshot has only current rows, so `VersionStore::reset()` discards the holds | Open. It needs the held versions in the snapshot, a new format that was not attempted |
| A site was cut off for 11 s just after the read began | The gateway first names its timestamp after 0.5 to 1 s, and until then a site keeps 10 s of versions, not 15 s | Fixed: a site keeps 15 s, within the same 128 MiB. Its pins last 5 s longer; that memory was not measured |

**Tests.** `OnlyAHeldTimestampOutlivesTheRetention` in `tests/unit/mvcc/version_store_test.cc`, `SiteRetentionTest` in `tests/unit/simulation/snapshot_test.cc`, and `test_long_read_survives_partition_just_after_its_start` in
`tests/cluster/transactions/test_aborted_reads.py`. There, `test_long_read_survives_a_leader_that_installed_a_snapshot` is expected to fail. Three tests that must outlast the retention wait 5 s longer.
