# Mirrors on every node

## Problem

Only a leader had mirrors, so a failover cut its site's rate to a third for minutes. Readers took the mirror's mutex and built an index
for each snapshot, so speculation could not leave the replica thread. A mirror's full disk or damaged file stopped its node.

Figures are single runs on 8-core virtual machines behind a user-space tunnel. One of them was 2.4 times as fast as the others.
Unless stated: 8 sites of 3 nodes, one machine a site, 4 million rows, `booking` at about 1,900/s a site.

## Views

| Option | Verdict |
|---|---|
| An index for each snapshot, as before | Each statement now takes a snapshot, so it would never pay off |
| A filter for each batch | A leader applies hundreds of entries between a statement's timestamp and now. Not built |
| The writer maintains an index | 16 of 24 nodes would pay for nothing. Built for active mirrors only, and removed: at 32 sites the one mirror thread was 72% busy, while gateway threads can be added. It was not timed alone |
| **An append-only list for each 100 ms, which readers index and share** | 6% of the gateway threads' time for indexing, and 1% for searching |

A pin used to sort up to 2 MiB before it could read a row that had changed since. The write buffer now links each row to the one that it replaced.

## Followers

| Option | Verdict |
|---|---|
| Followers take the leader's finished files | The least CPU time, since they would not compact. But a follower with clients needs the stream anyway, a new leader would replay about 12 s of 7 streams, and its files would then all differ. Not built, so the comparison that the design asks for is missing |
| One stream a site, relayed by the leader | A third of the WAN traffic, but followers would lose their streams in exactly the failover that needs them. Not built |
| **Each node subscribes, and says how urgent it is** | For a node without clients, the source merges 500 ms of transactions into plain rows, once for all such readers |

| Share of one core | Slow machine | Fast machine |
|---|---|---|
| Mirror thread of the leader | 17 to 23% | 7% |
| Mirror thread of a standby follower | 6 to 8% | 3% |
| Flushes of all 21 mirrors | 20 to 25% | 10% |
| Publisher | 6 to 9% | 2% |

So all mirrors cost 130 to 375 us a booking, and the two standby nodes nearly half of that. Those runs ended before the first compaction.
By estimate, compactions add 170 us at 4 million rows on the slow machines, and up to 750 us at 40 million. See [Compactions](#compactions).

| Change | Effect |
|---|---|
| LZ4, and a cache of encoded bulk batches (not timed apart) | The leaders' mirrors were ready 8 s after a load instead of 27 s. The publisher fell from 75% to 20% of a core |
| Sorting without reading short keys, exact buffer sizes, and no row cache in unread stores (likewise) | Flushes from 36% to 25% on one machine, with a longer warm-up too |
| Pages of a copy go straight to the last level, and the stream skips uncopied keys | Before, compactions took 1.5 cores during a copy under load. None showed in a rebuild at 40 million rows |
| Intervals that grow with the site count; fewer acknowledgements; no new pin without commits | 32 idle mirrored sites on 8 machines use 3.6 cores, of which 2 without mirrors |

## What went wrong

| Finding | Found by | Fix |
|---|---|---|
| A page that bypasses the write buffers was hidden by an older deletion in them. The simulation's store cannot show that | Review, before it landed | Rows whose keys a buffer knows go through it too |
| A reserve of 8 GiB deleted leaders' mirrors from a disk with 25 GiB of quota | Loading 40 million rows | 1% of the disk, and standby mirrors yield first |
| After a failover during a bulk load, lagging readers rebuilt: only the old leader had kept its log | 32 sites: 73 rebuilds on one machine | Followers retain for the leader's live readers. The same load then had none |
| The planted defect `mirror_early_erasure` was not caught in 5 minutes | Its search | The simulation checks the durable checkpoint directly, and catches it by seed 14 |

Wrong guess: leaders moved during the load of 32 sites of 3 nodes, and 93 flush threads a machine looked guilty. Limiting them to two
a node, at a low priority, did not stop it. The tunnel was saturated, so heartbeats were late. That layout then reached only 16,000 to
27,000 bookings/s, with incomplete tables. The stream of a bulk load needs a rate limit, or the relay.

## Pacing

`net::StreamPacer` is that rate limit. It lowers a socket's `SO_MAX_PACING_RATE` by 30% a round trip while the round trip is more than about 10 ms
above its minimum. Its first version paced every batch. Review found that 20 ms of jitter would then have throttled a live stream to 256 KiB/s for
3 s, and a mirror that lags by 200 ms ends speculation. Now the limit applies only while a frame of 192 KiB or more is unacknowledged. The pacer is
tested on a simulated link and runs on loopback. The load of 32 sites of 3 nodes has not been repeated with it.

## Where a mirrored booking's CPU time goes

8 sites of 3 nodes on one shared 32-core machine, 400,000 rows, `statements` with 70 clients a site (about 4,500/s), three alternations of 12 s,
which end before any compaction. Figures are us a booking, over all nodes.

| Threads | b6757cc | Indexes on demand, and overlapped cache misses | The same with a batch every 10 ms, not 5 |
|---|---|---|---|
| Mirror | 288, 294, 345 | 266, 260, 276 | 219, 255, 213 |
| Publisher | 90, 92, 104 | 94, 93, 99 | 68, 79, 69 |
| Mirror flush | 26, 27, 24 | 30, 25, 26 | 27, 25, 22 |
| Gateway | 984, 951, 701 | 918, 874, 786 | 939, 731, 837 |
| All | 2,413, 2,384, 2,108 | 2,305, 2,218, 2,122 | 2,243, 1,990, 2,070 |

In the second column, a write buffer builds its hash index at its first point read, so a standby mirror builds none, and a version list groups
keys by key space at its first scan. The parts were not timed apart. The mirror thread gains a tenth; the total is within the noise.

Batches of 10 ms would save about 3% at this rate, and less at a higher one. They were not kept: a first statement waits until the mirror has the
last acknowledged vote, so the interval can add to its latency.

Wrong guess: that the 21 extra copies of each write explain the distance to the target of 1,000 us. They are a sixth of the total in short runs.
Gateway and replica threads take three quarters, with no function above 6%. RocksDB is 7% of the gateways' user time.

## Compactions

`storage_benchmark DIRECTORY 40000000 4200000 mirror` is one mirror. A cluster of 8 sites has 21 for each row. Three pairs of runs, each pair at the
same time, with the lower trigger fixed at 21 files. Figures are us a booking.

| Level-0 files before a compaction | Writes only | With a read of every written row: all threads | The reader alone |
|---|---|---|---|
| 21 | 24.4, 19.4, 21.0 | 106, 107, 98 | 63, 64, 59 |
| **63 while reads are rare, otherwise 21** | 12.6, 11.0, 11.4 | 104, 114, 102 | 65, 70, 62 |

Times 21, that is about 450 against 245 us a booking in the steady state; no cluster run was long enough to confirm it. A scan seeks in every
level-0 file, so `CompactionTrigger` returns to the lower count when reads would cost more than the compactions. Its weight for a scan is an estimate.
It also keeps the extra files below a third of the store, or 168 small mirrors on one machine would grow by gigabytes.

Wrong measurement: at first the benchmark wrote as fast as it could, and showed 10.1 to 11.3 us against 9.0 to 10.4. Compactions had fallen behind,
so both variants merged many files at once. It now pauses after each checkpoint. Two other variants ran only once, without that pause, against 13.0 us:
a base level of 128 MiB gave 12.9 us, and no compression 11.8 us for three times the disk space.

## The other targets of a busy cluster

`docs/mirrors.md` has the figures on one machine.

- Beside all log readers and reports, bookings miss 12,000/s by a tenth. The machine is saturated without them. The backup succeeded in all four runs.
- A copy takes 0.44 to 0.67 s for one small table and 0.56 to 0.68 s for 100, with sites 100 ms apart (three runs each).
- Under load a source copies 48 MiB/s in all, which explains about 6 of the 10 s that seven leaders need for 750,000 slots each.
- 32 sites at their peak have mirrors that lag 63 to 73 ms beyond the one-way delay, with a p99 of 126 to 161 ms. The batch interval explains
  at most 20 ms. The rest is probably queueing on the saturated machine, and leaves little room below the limit of 200 ms.

## A second check of those targets

On a 32-core machine with a load average of 55 to 115 from other work. Unless stated: 4 sites of 3 nodes, a million rows a site,
`statements` at 1,500/s. So this is an eighth of the targets' rate and a fortieth of their rows. [Restarts](graceful_restart.md#latency-during-a-rolling-restart) have their own page.

| Target | Measured | Gap and cause |
|---|---|---|
| 90% within 3 s of a leader's loss | After 1 s in all 10 runs. The first second has 30 to 55% | One run kept a p99 of 1 to 2.4 s for 9 s at the full rate. Its cause was not found |
| 95% while a node rebuilds | 99.9 to 100%; ready after 4.7 to 5.0 s | The rebuilding node had no clients. Any that it gets cannot speculate until then |
| Clients on all nodes: 97% | The same rate; p99 206 to 224 ms against 220 to 262 ms | Not compared at saturation |
| 32 sites of one node: 4 idle cores; 6,000/s | 4.7 cores; 2,440/s with about 13 cores. One run | Not confirmed, and not comparable with the 2.8 cores and 6,600/s of a free machine. Under load the threads took 72 s (replica), 58 (gateway), 47 (mirror) and 23 (publisher) |
| `mirrored` on and off at once | The first attempt, in 0.39 s (off) and 0.85 s (on) | That is 4 to 8 round trips for the statement. The bookings' pause was not measured apart |
| A copy yields to bookings | 750,000 slots a site took 12 s | Bookings ran at 803/s meanwhile, the limit of their connections without mirrors. A busy source sends 48 MiB/s to its 9 readers together |
| A copy takes few round trips | 0.41 to 0.72 s for one table, and 0.56 to 0.57 s for 100, on 2 sites | |
| The rate beside reports, a feed, an archive and a backup | 1,518 and 1,488/s, p99 332 and 292 ms. Backups took 2.7 and 3.2 s | Not repeated at 12,000/s |
| The shared RocksDB | The executable links `librocksdb.so.7.8` | |
| The thread sanitizer on mirrored load under faults | `make sanitize` runs `test_statements_on_mirrors_survive_faults` | |
| A table for sizing machines | In `docs/operations.md` | |

Not built from the design: a table that names the sites that mirror it.

## Single runs on separate machines

Bookings of 6 to 10 statements, sent one at a time, with all four tables mirrored. Each node has an 8-core virtual machine, and
sites are 80 to 120 ms apart. Each figure is one run, and the machines' speeds differ by a factor of two.

| 8 sites of 3 nodes and 40 million rows | Result |
|---|---|
| Without contention: clients on the leaders, or on all nodes | 18,100 or 29,800 bookings/s |
| A leader is killed at 12,000/s | Every site is back at its rate within 3 s |
| 16 nodes restart within 40 s at 12,000/s | 11,500/s, with a p99 of 1.0 to 5.3 s by site |
| A replaced node builds its 7 mirrors, 5.3 GiB | Under 3 minutes |
| `ALTER TABLE ... SET (mirrored = false)` at 12,000/s | Bookings pause for 0.8 to 2.1 s |

32 sites of one node and 4 million rows, 100 ms apart, committed 37,800/s. Every node applies every write, on one thread, which limits
a cluster to about 50,000 mirrored bookings a second on those machines.

In the rolling restarts of [the manual](../docs/mirrors.md#failovers-and-restarts), the slowest booking took 0.7 s with one node at a time, and 1.0 s
with all sites at once, in the runs whose p99 was 0.53 to 0.59 s.
