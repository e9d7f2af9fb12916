# The change stream and mirrors

## Problem

A statement on another site's row costs a round trip. Speculative statements and stale reads need that row at home,
about one one-way delay old. The copy must not delay commits, must survive failures at both ends, and must be built
online from 40 million rows a site.

## Decisions

**The stream is the Raft log.** Each reader has a `raft::LogCursor`. A ring buffer of recent entries was the
alternative: it would have copied every entry on every node, and lost its contents in a restart.

**The leader publishes.** A follower learns of a commit with the next append, and one that the majority does not need
gets its entries only every 40 ms, which alone exceeds the lag target. Only the leader can close a timestamp without
logging it, which spares an idle site 40 syncs a second. The cost is on the leader's replica thread, which sends a batch
to each reader every 10 ms. Filtering and encoding run once for all readers, on a worker.

**The reader names its key spaces,** so unmirrored tables cost no WAN traffic. The price is that a prepare that was
sent under an earlier filter lacks the writes of a newly mirrored table. Every subscription therefore ends its
catch-up with the full list of undecided prepares. That one mechanism also starts a new mirror and a rebuilt one.

**Copies pin nothing.** One snapshot for the whole copy would have to be kept for minutes, with the stream buffered
meanwhile, and would be lost in a failover. Pages are instead read from the live rows, and the reader repeats the writes
that it applied since its request. The source keeps no state, and a copy resumes at its last page.

**Mirrors have their own thread and stores.** Seven sources may each commit 64 MiB at once, which the replica thread
could not apply within its election timeout. Readers take a mutex only to create a snapshot, and give up after 1 ms.

**The archive and the change feed poll** through the SQL port, as backups do, so they need no peer certificate. A restore
replays the log as if every transaction above the target had aborted. The target is the least closed timestamp that the
archive had received by the given time, so no node's wall clock matters.

## What went wrong

| Finding | Found by | Fix |
|---|---|---|
| Prepares from before a table was dropped from the mirror wrote rows after the erasure | The simulation's final comparison | Erase again at the next start point |
| The shortest round trip never recovered from a clock that drifted, so a current mirror counted as lagging | The same | Take the least of the last 10 to 20 s |
| The log was truncated under a reader that was one batch behind, and the mirror was rebuilt at every checkpoint | The same, with no retained log | Retain for readers as for followers, and always for one that was current within 1 s |
| A stale read of several sites would have failed 10 s into a partition, when the others dropped their versions | Review | Hold the cut-off mirror's timestamp at all sites |
| A commit record has whole rows for its reservations, which lack an earlier transaction's later decision. Printed in timestamp order, they would lose that delta | Review | The feed corrects the rows that it still buffers |

The first comparison also sampled timestamp 0, where two planted defects failed for an irrelevant reason. It no longer does.

## Measurements

`docs/mirrors.md` has the figures at 12,000 bookings a second. Of the 145 to 240 µs that mirrors add to a booking, the
mirror threads take about 70, the replica threads 40 to 50, and flushes and workers the rest. The runs are too short to
include the compactions of a mirror under lasting load.

| Run | Result |
|---|---|
| 3 sites of 1 node, 40 million rows a site, on a busy machine | Ready in 57 s, with 760 MiB for each mirror and 418 MiB of memory a node. Sums read from the mirrors matched |
| 8 sites of 40 million rows | Not run: the 56 mirrors need about 43 GiB, more than the test machine's disk |
| One copy a node, 8 sites of 3 nodes, 4 million rows | No result: it had not finished after 95 s, where one copy a site takes about 50 s. The cause was not established |

One copy a site is the default. Each copy costs the same, so one a node would add 450 to 700 µs a booking, against a
budget of 300. That is an estimate, not a measurement. The default's price is that a node that becomes leader first builds its mirrors.

## Open

- The stale search misses its 3 ms under load. It crosses between threads six times (timestamp, read, worker), and a
  loaded loop spaces its turns by 0.5 ms. The gateway could choose the timestamp and read the thread-safe `MirrorSet`
  itself.
- Dropping the four mirrors one after another kept 15 cores busy with compactions for several seconds.

## A test that raced log truncation

`test_reader_that_fell_behind_is_told_so` started its reader right after 400 inserts. The log was still whole, so the reader
rightly followed it until the test timed out. The first guess, that the checkpoint was not yet durable, was wrong: with a wait for
the checkpoint the test still failed, at checkpoint index 400. A new leader counts the killed node as responsive for
`quorum_timeout` (1.5 s) and retains the log for it, and the inserts finish sooner than that. The test now waits for both, and
asserts the same.

## A test that froze a stale timestamp too early

`test_stale_reads_of_all_sites_outlast_the_retention_of_versions` once counted 40,000 rows of 60,000. In 17 of 40 parallel
repetitions the partition began before site 2's mirror had passed the last insert, at site 3, 0.3 to 0.5 s earlier. Exactly that
insert was missing each time, which is a consistent snapshot within the requested hour. The test now waits until the reader sees
every row before it partitions.
