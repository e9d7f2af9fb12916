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
