# BUG-212: the advice for a moved site did not make it serve alone

**Found by** an independent tester (a model).

**How it showed.** A site on current copies of its directories, with the other site down, was restarted with `--force-recovery` as its error advised, and answered 40001.

**Cause.** Since BUG-88, a forced recovery itself waits for another site.

**Fix.** The error and the manual advise deleting each directory's `inode` file, which marks the copy as current and needs no repair.

**Tests.** `test_current_copies_serve_alone_without_their_inode_files` in `tests/cluster/recovery/test_old_disks.py`.
