# A change of permissions made a data directory look like a copy

**Found by** an independent tester (a model). After `chmod -R`, the site served nothing while any other site was down, and `status` named no cause. Kubernetes changes modes at each mount.

**Cause.** The mark had the change time of `identity`, the only time that a copy over the existing files cannot keep. `chmod` sets it too.

**Fix.** A running node knows that the files are its own, so it follows that time once a second. When it stops, it writes a mark that names its own inode and birth time, and at the next start it replaces that file. An older copy of the mark then names a file that no longer exists, even if it is written over the present one.

**Rejected.** Birth times alone would also cover a `chmod` between a crash and the next start. But a copy of a running node that overwrites the files after a crash would pass as the original, and serve old rows. A needless wait is the lesser harm, and `status` now explains it.

Two neighbours: a node synced its data directory's parent even if it had created nothing, which fails where the parent may not be listed; and nothing handled SIGHUP.

**Test.** `test_directory_permissions.py`.
