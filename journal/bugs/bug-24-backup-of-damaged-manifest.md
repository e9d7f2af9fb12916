# BUG-24: a backup of a node with a damaged MANIFEST could not be restored

Found by an independent tester (a model).

**How it showed.** With one flipped bit in the leader's MANIFEST, `backup` exited 0 and `restore` failed.

**Cause.** The sender of a snapshot verified only SST files, and a running RocksDB never reads its MANIFEST.

**Fix.** The sender opens the snapshot read-only, and requires its sequence number and every one of its SST files. Checksums alone would miss a MANIFEST that
parses as an older state. On a failure the node stops with status 74, as for a damaged SST file. This covers snapshots for followers too. `backup` also
syncs its directory before it writes `manifest.json`.

**Cost.** One read of the MANIFEST for each snapshot.

**Tests.** `test_successful_backup_of_a_damaged_node_can_be_restored` in `tests/cluster/storage/test_row_store_files.py`.
