# BUG-302: a copy over a data directory was not noticed

**Found by** an independent tester (a model), in the fix of [BUG-37](bug-37-slightly-old-disks.md).

**How it showed.** After `cp -a old/. data/`, a site served old rows while the other site was down.

**Cause.** `cp` overwrites `identity` in place, which keeps its inode and birth time.

**Fix.** The mark has the file's change time instead, which no tool can preserve. A tool that skips the unchanged file, as `rsync` does, acts like a rolled back volume.

**Cost.** `chown` or `chmod` of all a site's directories makes them copies too, so that site needs the others once.

**Test.** `test_copy_over_the_original_files_is_noticed` in `tests/cluster/recovery/test_old_disks.py`. The test of BUG-37's remainder moved `identity`, which now counts as a copy. It leaves that file alone instead.
