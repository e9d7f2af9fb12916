# The restart rule

**Problem.** Raft assumes that a node's disk never forgets. Here a node may return with an old or
empty disk, and cannot tell. Its previous incarnation's votes and acknowledgements may still be in
flight, and the previous process may even be alive.

## Options

| Option | Verdict |
|---|---|
| Confirm the leader with a heartbeat round, then catch up | Safe for 3 nodes only. With 5, a member can confirm the leader and then vote for a candidate that holds the old incarnation's vote. |
| Crash vectors on every vote | They need ordered incarnations, and a node with an old disk cannot count its own starts. |
| Rejoin under a new node id, by membership change | Needs configuration entries and joint quorums for every restart. |
| Commit an empty entry without the node, and let it catch up to that | Chosen. The commit confirms the leader, and the ordinary log comparison then defeats every older candidacy. No new entry type is needed. |

The first three were rejected on paper, not built.

"All members compare logs" became an election that must be unanimous, so it reuses the vote messages.
Bootstrap is the same election with empty logs: a separate bootstrap marker would be unsafe, since a
copy of a freshly initialized directory is an old disk too. The price is that a new site needs all
its nodes. The vote is not stored at all: a restarted node acts as if it had voted in its term.

## What was wrong

**A unanimous vote is not simultaneous.** The first version passed about 29,000 seeds of random
faults with no safety violation. spin then found this in 11 steps:

1. A campaigns in term 2, and C votes for it.
2. C campaigns in term 3, and B votes for it.
3. B restarts with an empty disk, receives A's delayed request, and votes for A.
4. A is unanimous and commits with B. C also has a majority, and lacks that entry.

The fix costs no message: each voter must be the incarnation that granted the pre-vote, so all of
them were alive at one instant. Do not rely on random faults for rules of this kind.

**"A majority of initialized disks" was too strict.** A site of 2 nodes never recovered from one
empty disk; the cluster simulation showed it. The condition is that the empty disks are no majority.

**Applying only what is locally durable** keeps rows from running ahead of the log, which matters in
a forced recovery. It also let a stalled disk at the leader stall the site indefinitely, although
both followers were committing. The leader now resigns.

**The test disk had no group commit.** Two seeds with one node timed out behind a backlog of single
writes, which the `LogStore` contract excludes. The test disk was corrected; the seeds and timeouts
were kept, and both seeds pass.

**A fault script took `local status` to be in node order.** It lists the leader first, so the script
deleted the directory of a running node, and one run lost its majority.

## Evidence

- 100,000 seeds of `raft_test`'s random faults pass after the election fix.
- Of 12 defects planted in `src/raft`, the first tests missed 2: a second vote in one term, and a
  completed write that marks its replacement as durable. All 12 are caught now, but only 5 by 500
  random seeds. Figure 8 and admission by an unconfirmed leader need their scripted cases.
- Real processes, one site, one client, a load average of about 40 on 32 cores: over 24 `kill -9` of
  the leader, the longest gap between commits was 480 to 739 ms. Half of the nodes returned with an
  empty disk. No acknowledged row was lost, and 55 MB entries caused no election.

## A replaced process in a unanimous election

A replaced process that was never stopped could vote in a unanimous election and count at once,
because a recovering candidate has no list of admitted incarnations to check it against. This was
first recorded as a known gap. It loses data; specification_review.md has the case and the fix.
