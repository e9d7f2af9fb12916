# BUG-393: copies from before the upgrade count as original

**Found by** an independent tester (a model). 0.3.0 notices no copies.

**How it showed.** Site 2 was started on directories that were copied under 0.3.0, while site 1 was down. It served none of 2 acknowledged rows.
Its current disks then returned one at a time, and were refused. After the forced recovery that followed, both rows were gone in 1 of 7 runs. With site 1 up, nothing was lost.

**Cause.** 0.3.0 writes no file `inode`, so `DataDirectory` takes such a copy for the first start after an upgrade.

**Rejected on paper; no fix was built.** Both ideas make an ordinary upgrade wait until all other sites accept the site, which a site that is down never does:

- Treating every directory without the file as a copy.
- Comparing the change and modification times of `identity`. An earlier `chown` separates them too, and `cp -r` does not.

**Test.** `test_unnoticed_rollback_is_refused_once_another_site_answers` in `tests/cluster/recovery/test_old_disks.py` asserts this behaviour. The changelog has the upgrade step.
