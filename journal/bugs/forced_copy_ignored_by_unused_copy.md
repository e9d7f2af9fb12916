# An unused copy ignored a forced node

A copy that has had a leader has its own branch, and other nodes drop its messages so that it cannot overwrite current disks. An unused copy dropped them too, so the forced node had no majority.
The stamp now says that the sender runs with `--force-recovery`, and a copy that never had a leader admits it. Nodes with their original files still do not.

The test kept site 3 down, to keep the copies unverified. The recovery job needs every site, so the test now starts site 3 after the forced node.
