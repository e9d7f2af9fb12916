# Membership changes

**Problem.** A site must gain and lose nodes while it runs. Raft's single-server changes assume that
disks never forget. The [restart rule](restart_rule.md) drops that assumption, and its unanimous election
asks "every member". Now the list of members comes from a disk that may be old.

## Options

| Option | Verdict |
|---|---|
| Single-server changes, as in the dissertation | One lost disk of three loses acknowledged entries; see below. |
| Learners take part in unanimous elections | Closes the first case below, but a learner that never starts blocks a restart of the site. |
| A change waits for all previous voters | A dead voter could not be replaced. |
| Full joint consensus | A leaving node must receive its removal, and then be able to campaign and lead without being a voter. |
| Single-server changes with a transitional entry | Chosen. One more commit for each voter. |

The first is in `tests/model/membership.pml` as two planted defects. The next three were rejected on paper.

## Why plain single-server changes fail

**Promotion.** {1,2} becomes {1,2,3}. Nodes 1 and 3 commit that and more, while node 2 lags. Node 1 loses
its disk. Nodes 1 and 2 now both believe in {1,2}, and are unanimous. So a promotion needs a majority of the previous
voters too. Elections use the same quorum: otherwise a leader that cannot commit would be elected again and again,
and prevent the unanimous election that a restarted node 2 needs.

**Removal.** Node 1 appends the removal of node 3, and is cut off. Nodes 2 and 3 elect a leader and commit.
Node 2 loses its disk. Node 1 is unanimous in {1,2}. So a unanimous election needs the removed node until the
removal has committed.

The commit index is not stored, so both rules would apply again after every restart. The second entry ends them durably.

## What was wrong

**A learner's log can block every election.** Only node 1 has the promotion of node 4. A later leader's first entry
survives only on node 4. Node 4 refuses node 1, node 1 refuses the others, and node 4 cannot campaign. So a learner
grants its vote to a candidate that has its promotion, whatever the logs.

The first version granted that for any node that is not a voter in its own log. It passed 21,000 seeds of random
faults. spin refuted it in under a second: a node that holds its own removal then votes for a deposed leader with a competing
removal. In the code that took a node that is added again, and restarts while it replays its removal. The exception
now applies only to learners. As with the restart rule, random faults do not find such cases.

**A snapshot can wait for itself.** After a restart of the whole site, the nodes that lack a change need a snapshot
that includes it. The leader cannot apply the change before it commits, and cannot commit without them. At the start, a node
therefore takes its second latest configuration as committed.

**A removed node's last disk is an old disk.** On the way from three voters to one, the last node to leave keeps {1,2}.
The cluster simulation restarted it while the other had an empty disk, and they elected a leader. Sending it its removal after the commit would
miss nodes that are down then. Instead a node marks its data directory whenever it learns of its removal.

**A log can know more nodes than the topology.** An old disk had learners whose topology row it had not applied. It dropped their
messages, and one of them was now the leader. They never sent it the topology, because its pre-votes showed that it was not silent.
Now every candidate gets the topology.

## What cannot be decided

A site grows from {1}, and node 1 returns with its disk and cluster file from before. That is exactly the
restart of a site of one node. Waiting for a possible leader at each start would slow every such site, and fail
in a partition anyway. `GenerationGuard` uses the evidence that costs nothing, and limits the damage otherwise.

That node leads in the same term as the site's real leader, so matching terms no longer prove matching entries.
It also cannot remember across a restart that it was wrong. Hence every recovering node that lacks a change of the voters
takes a snapshot. The price is a snapshot for a voter that was merely down during the change.

## Storage

A configuration is a payload that starts with a zero byte, and a prefix of the checkpoint's state. New fields in
`LogFrame` and `RowStoreManifest` would have been ignored by earlier releases, which would then count the wrong
majority. Raft adds the prefix itself, so backups never have it, and `LogCursor` hides the entries from log readers.
Restore and the readers needed no change.

## Evidence

50,000 seeds of random faults with membership changes pass. Of 24 defects planted in `src/raft`, the first scripted cases and 500 random seeds missed 8. In three, a second defence or
another candidate hid the defect from the case that was written for it. `raft_test` catches all 24 now.
