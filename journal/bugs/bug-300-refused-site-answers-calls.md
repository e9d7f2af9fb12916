# BUG-300: a refused site gave backups, feeds and transaction outcomes

**Found by** an independent tester (a model). 0.3.0 has it too.

**How it showed.** A site ran on old disks, or was bootstrapped again, and refused transactions. `interlock backup` still succeeded, and its restore had half of each
later transaction. `changes --initial-scan` printed that state, and `pg_xact_status()` called a committed transaction aborted.

**Cause.** The refusal covered first rounds and snapshot reads. These three use site calls.

**Fix.** A refused site answers every call with 40001, except a system view, which describes only its running leader.

**Test.** `test_refused_site_gives_no_backup_scan_or_status` in `tests/cluster/recovery/test_refused_site.py`.
