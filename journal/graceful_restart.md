# A graceful restart while another node is down

## Problem

Every restarted node needs a majority of the others to admit it, because it cannot tell whether its disk is old.
With one follower down, restarting the other stopped the site until the third node returned.

## Options

| Option | Verdict |
|---|---|
| A "clean shutdown" mark on the node's own disk | Unsafe: a copy of that disk has the mark too |
| The leader admits the node alone if its log is complete | Unsafe: the leader may be deposed, and the node may have voted |
| Warn before the stop | Safe, but the site still stops |
| **The new process continues the stopped incarnation, by a record that one witness holds** | Chosen |

To the protocol a resumed node has only paused, so no quorum rule changes. `restart.pml` with `-DGRACEFUL_STOPS`
found no violation in 23.3 million states (3 terms, 2 restarts). It finds one if the log is not compared, and
one if a record can be used twice. The model omits fencing, so it allows more than the code does.

A witness offers the record only if no majority can admit the node. Otherwise a node that was down for hours
would report that it serves before it had caught up.

## What the random faults found

None of these broke safety. All three left a node stuck.

- Seed 613: the node stopped while it received a snapshot. The leader did not resend the acknowledged chunks.
  Such a node now records no stop.
- Seed 1470: the resumed node did not know how far its log matched, and an idle leader never told it.
- On real processes, a leader that handed over never sent its record: its vote reset the timer that it shared.

After these, 10,000 seeds passed.

## Latency during a rolling restart

On oversubscribed machines a rolling restart gave a p99 of 15 to 26 s ([targets](targets.md)). The offered rate there was 90 to 100% of the
machines' capacity, so no backlog could drain, and each `pgbench` that lost its node moved all of its clients to one other.
`tools/faults/pooled_load.py` separates the product's share: its connections reconnect one by one, and no booking is forgotten.

Set-up: 4 sites of 3 nodes, a million rows a site, 1,500/s, 100 connections a site of which about 50 are busy. The 32-core machine had a
load average of 60 to 145 from other work, so nodes and clients ran at a raised priority. Without that, the p50 reached 4.7 and 9.9 s in runs that were
already seconds behind before the first restart.

| Event, from timelines of 100 ms | Cost | Change |
|---|---|---|
| A stopping node closes all connections at once | Its site committed almost nothing for 0.3 s, even if the node was a follower. Two thirds of the pool were logging in | One connection every 25 ms, within 3 s |
| A leader hands over | About 0.3 s at every site: it drains for a round trip, the other sites abort what they had sent to it, and their mirrors subscribe again | None |
| A restarted node's mirrors catch up | Ready 0.5 to 1.5 s after its start, and up to 3 s in a slow run. The next node to stop already waits for that | None |

| Three alternations: p99; slowest, in ms | All connections at once | Paced |
|---|---|---|
| Nodes in turn | 470, 458, 516; 812, 810, 890 | 330, 352, 369; 637, 702, 689 |
| All sites at once | 642, 674, 959; 1,036, 1,093, 1,268 | 528, 576, 588; 835, 843, 1,039 |

Pacing makes the restart half as long again (24 to 37 s, and 6 to 9 s), which by itself lowers a percentile. The slowest booking fell too.
It is skipped below 16 connections, and if no other node could take them.

Spare capacity decides the rest. With 56 connections a site, all sites at once gave a p99 of 695 and 909 ms. On one 8-core machine that was
2 to 12% idle, nodes in turn gave 595 ms, and all sites at once 1,520 ms. Three earlier runs of all sites at once on the shared machine gave 1.4, 2.8 and 2.8 s.
In the first, an election and a process start took 0.6 and 1.1 s at the same moment, which suggests the file system. The second was behind before its fault. The third was not explained.

| Considered, not built | Why |
|---|---|
| Refusing clients until a node's mirrors are current | Few clients arrive before the next stop. During a rebuild, a client that lists only this node would be refused for minutes |
| Handing over to the node that restarted last | It bounds a site's handovers at two instead of three, but does not shorten one |
| Sending the lost first rounds again to the new leader | The old leader may have logged their prepares. It would save the other sites a retry |
| A checkpoint of the mirrors at a graceful stop | Nothing to gain at this size. At 12,000/s it would save up to 32 MiB of replay for each source |
