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

## The port to release 0.4.0

The sections above describe the first implementation, which was never released. Meanwhile the log had gained backfills, the data directory a copy mark,
and the catalog a job runner. Each met membership somewhere.

| Feature | What would have gone wrong | Now |
|---|---|---|
| Backfill | A backfilled configuration entry precedes the checkpoint, and would have replaced the checkpoint's newer one | The log ignores configurations while it backfills. A learner counts as caught up only after its backfill, so no leaving node has to stay for a log reader |
| The copy mark | Any peer with original files cleared it. A learner is in no unanimous election, so old copies of all voters would have served after 2.5 s without another site | Only a voter clears it |
| The second sync of an only node | It followed the cluster file's count, so a site that shrank to one node lacked it | Each write says whether the configuration has one voter |
| Forced recovery | It can lose a promotion that the topology knows of. Every later restart would then have been blocked as outdated | Its leader records those nodes as former voters, and they join again |
| Process ids | They have one digit for the node. Two digits for all would change the ids of a running older release | Nodes from 10 on use a second range |

**Permanent learners** cost one field: the target has voters and learners, and only the learners that are to vote delay a promotion.

### Where the topology lives

| Option | Verdict |
|---|---|
| A row of each site's own log | A site could change its nodes while another is down. But other sites must learn the new addresses before the old nodes leave, which needs a second protocol, and adding a site would need the catalog row anyway |
| A row at every site, outside the catalog | No session would reload its catalog. But the repair after a forced recovery would need a case for it |
| A catalog row, with a new catalog version | Chosen. Its steps lock no table, and the repair copies it like any other row |

A restored cluster has other nodes than its backup's source. The first implementation rewrote the row in `restore`. That misses a step that is in doubt in the
backup, or replayed from an archive, unless each path handles it. Now the row names the lineage origin under which it was written, and is void under any other.
`restore` only puts the file's voters into the first checkpoint.

A site follows its row only while that is the newest topology that it knows. After a forced recovery the row can be old, and would name nodes that are long gone.

### Old disks with old files

The first implementation stated a limit: all voters of an earlier configuration, with old disks and old files, elect a leader, and "other sites refuse it by its lineage".
That was wrong if they were still members. The real leader's messages reset the other sites' test for an old term, so no verdict came, and the old group served after 2.5 s.
A scripted race shows it: `node_race_old_epoch_not_answered`.

Now each message carries its sender's epoch, and any node answers an older one with the topology. Raft takes its known voters from that while it runs, and a leader that lacks one resigns.
This also replaced the probes by which a removed node asked for its fate: the node monitor's probes and a leader's heartbeats already reach every node.

The simulation then found the next case, in 3 of 1,150 seeds. Two sites with old disks accepted each other, and served for some tens of milliseconds until the answer of a more
distant site arrived. A flag for "I am not accepted myself" would have needed a rule for sites that were never accepted. Instead a site waits for all others, or for 1 s after the first.

### Moving the clients

The first implementation removed a leaving node 4 s after it was replaced. Now the node reports when its last connection has closed, with 6 s as the limit,
so a shrink takes about 2 s, and an open transaction gets the same 5 s as in a graceful stop.

### Evidence

- 12,000 seeds of Raft's random faults with membership changes, permanent learners and backfills together.
- The cluster simulation with `--node-changes`, also with mirrors, jobs and upgrades. Seven planted defects are caught, each within 5 seeds.
- `tools/measure_topology`, on 32 cores that other work kept at a load average of 70 to 90, so the rates are low. One run each:

| Change | Duration, s | Longest pause, ms: 8 sites, 2,000 batches/s | 4 sites, 600 mirrored statement-by-statement bookings/s |
|---|---|---|---|
| None | | 60 | 78 |
| 3 to 5 nodes | 1.3 | 124 | 145 |
| 5 to 3 nodes | 2.3 | 136 | 165 |
| 3 nodes to 1 | 2.3 | 166 | |
| 1 to 3 nodes | 1.6 | 145 | |
| Move a site | 3.6 | 139 | 590 |
