# BUG-301: a site on old disks overwrote its current disks as they returned

**Found by** an independent tester (a model). 0.3.0 has it too.

**How it showed.** All nodes of a site ran on old copies, and the site was refused. The operator put the current disks back one node at a time. Each followed the refused
leader, and lost its acknowledged transactions.

**Cause.** The old disks had elected a leader, so they had the later term. Raft then replaces the other log.

**Fix.** Copies agree on a branch id before their first election, and are marked on disk as diverged once they have a leader. They exchange messages only with nodes of that branch,
until every other site has accepted their log, or one of them is forced. An accepted node keeps the id, and so verifies a copy that missed the acceptance.
A node whose site is refused for old disks is ignored too, by a node that has not heard that refusal.

**Failed attempts.** The first version exempted empty nodes by their state. A node without a checkpoint looks empty until it has applied its log, so it was still overwritten. Its log now decides.

The second had the mark without an id. An independent tester (a model) showed that a copy which missed the acceptance was ignored for good, so that a later crash stopped its site.
A current disk was also still overwritten if it was the forced one, or if `chown` had made it a copy.

**Rejected.** Never following a copy can block a site whose only complete log is a current copy. Stopping a refused node for good would make one false verdict fatal.

**Limit.** A rolled back volume has no mark on disk, so it is kept apart only after it has heard the refusal since its last start. That belongs to the remainder of [BUG-37](bug-37-slightly-old-disks.md).

**Cost.** If a majority of current copies elects a leader before the node with original files starts, the site waits for all other sites, once.

**Tests.** `tests/cluster/recovery/test_refused_site.py`, and `test_site_serves_alone_with_some_copied_nodes` in `test_old_disks.py`.
