# Reads without locks

## Problem

In 0.2.0 every read took shared locks. Beside 12,000 bookings/s, 99% of all-site reports aborted, and the bookings'
p99 rose from 0.3 s to 1.3 to 2 s. One idle `SELECT sum(price)` in an open transaction stopped every site for 25 s.
[docs/snapshots.md](../docs/snapshots.md) has the resulting rules and the current figures.

## Where versions live

| Option | Verdict |
|---|---|
| Timestamps in RocksDB keys | Not built. It changes the row format, and every current read pays for it |
| Before-images, read when a write is applied | Not built. Followers apply blind writes; this adds a read, often cold, to each |
| Before-images in the log | Not built. About twice the log volume |
| Pins of the store, plus the logged writes after each | Built. A write costs one copy, and nothing is indexed until a read asks |

Only the last was measured. Closed-loop `booking`, 8 x 3 nodes on 32 cores, 2 million rows a site, against the
commit before the feature, in alternating runs:

| Step | Commits/s, before and after | Server CPU for a booking | Peak node memory |
|---|---|---|---|
| One object for each write set (medians of 3) | 16,634; 16,676 | 484; 510 µs (+5.4%) | 350; 555 MiB |
| One batch for each log entry, and no deltas for home commits (medians of 4, another machine) | 16,137; 16,078 | 635; 639 µs (+0.6%) | 308; 551 MiB |

With one object for each write set, 32% of the CPU beside 12,000 searches/s went to looking keys up in each set.
Home commits first logged their reservations as deltas too. That was needless: such a commit's timestamp exceeds that of
every commit logged before it.

RocksDB 7.8 had three surprises:

- Ingesting with `snapshot_consistency` made compaction rewrite bottommost files while any snapshot existed.
- A snapshot at sequence number 0 let compaction drop rows. A pin of an empty database therefore holds none.
- Erasing a range deletes whole files, whatever snapshots exist. Older pins report the range as lost, and the read gets 40001.

After a crash the rows can be ahead of the log's replay, so a node's history starts only once it has caught up.

## Moving between locks and a snapshot

A transaction block does not say whether it will write. Always taking a snapshot would need every site's clock, and a
short transaction on home rows must not need another site. Always locking is the problem above. So small reads lock,
and the transaction switches when that begins to cost.

- **Trigger.** A signal from the first blocked writer was planned. A 100 ms idle timer at the gateway needs no message, and
  bounds the delay about as well, since a signal and a switch take a round trip each.
- **A write after the switch.** The reads run again under locks, and hashes of their results are compared. A version
  check would abort on any change to a scanned row; this aborts only if the client would have seen something else.
- **Freshness** is measured from the start of the transaction. The history checkers measured it from the start of each
  read, which no snapshot can meet; they still do for a transaction that commits a write.

## Checks

Random faults found 11 of the 16 planted defects, the slowest at seed 157. The other five need one exact interleaving,
and `simulate --races` scripts them. The rule that a result of 32 KiB or more waits for uncertain writes before it is
paged has no planted defect.

## Kept or left out

- `WriteTracker` stays. A writer's scan with `LIMIT` and its undeclared locks still validate against current rows.
- The downgrade of an in-doubt additive schema change stays. Snapshots help only readers, and writers need the table too.
- Followers do not take over other sites' scans. Leaders had the capacity in every run.
- A statement that streamed rows and then reached a further site got 40001 on every try under load, because it could no
  longer start over. A join now withholds its first 2 MiB, and then starts over with every site's clock. One that ends in a
  sort or a grouping does so only if it ran a round while withholding; otherwise it can still get that error.

## Bookings beside reports

Their p99 was 456 to 474 ms against a target of 400, and their median 25 ms higher, with no more retries than without reports. At that time
each of the 8 sites scanned on 8 threads, on 32 cores. Later a scan got 2 threads on such a host, but only the second had a low priority:
the worker that began the scan did half of it at the priority of the replica thread.

The machine had a load of 40 to 140 from other work, and the p99 was 463 ms without reports and 417 ms with them, which shows nothing.
So the cluster and its clients ran under `chrt --rr`, with or without the scans' threads. 12,000/s, 4 million rows a site, 14 to 16 s:

| Scans | Bookings/s | p50, ms | p99, ms | Mean wait of a leader's replica thread for a core, µs |
|---|---|---|---|---|
| None | 12,027; 12,004; 12,008 | 127 to 128 | 314; 303; 329 | 5 to 7 |
| At the priority of all other threads | 10,349; 10,850; 10,333 | 731 to 1,529 | 2,910; 1,873; 2,559 | 13 to 18 |
| Below them | 12,037; 11,990; 12,013 | 126 | 309; 315; 357 | 4 to 11 |

So the cause is competition for cores. Pins, the caches and the WAN connection are the same in the last two rows. The second row exaggerates:
a real-time slice is 100 ms, and the other load was higher. In the third, the scans also competed with that load, and a report took 5 s instead of 3.

A snapshot read now lowers its thread's priority after 20 ms. A thread cannot raise it again, so that worker ends with its task.
A local cluster's nodes are separate sessions, between which Linux's autogroups weaken priorities, so there the limit of 2 threads does the rest.
With normal scheduling, once the other load had fallen to about 8 cores, the p99 was 321, 308 and 303 ms, against 301 without reports.
The priority and the limit were not measured apart. A report takes 4 s, and took 1.8 s on 8 threads a site.

## The targets

| Target | Evidence | Verdict |
|---|---|---|
| Beside reports: 11,800/s, p99 400 ms, all balanced; 4 million rows on one machine | 12,019, 11,989 and 12,001/s; 303 to 321 ms; 16 of 16 balanced | Met |
| The same at 40 million rows on separate machines | 11,814/s, 5 of 5 balanced, p99 8.4 s, [before the priorities and on oversubscribed hosts](targets.md) | p99 missed, and not repeated. Those hosts gave a p99 of 7 s at 9,000/s with mirrors and no reports |
| The known defects of reports | Both tests pass | Met |
| An idle analyst, or an idle reader of a hot row, costs under 5% | 12,009 and 11,989/s against 12,030 ([figures](../docs/snapshots.md#measured-figures)) | Met |
| Hot searches cost under 5%, and never abort | 12,006/s; 11,993/s in blocks. None failed | Met |
| One state for 10 minutes under load, in bounded memory | 605 s, 11 equal reports, 828 MiB; at 2 million rows a site. The error after 30 s names `READ ONLY DEFERRABLE` | Met |
| Reads see acknowledged writes through failovers and clock jumps | The simulation's checker, with planted defects for snapshots, switches, followers and limits; [the fault checks](fault_checks.md) | Met. Clock jumps ran only in the simulation |
| Stale reads succeed while a site is cut off | 24 of 24 in 15 s; a test outlasts the retention of versions. The error for a row in doubt names the setting | Met |
| `booking` keeps 98% of its rate, with 5% more CPU | 99.6% and 0.6% for [versions alone](#where-versions-live); 5.4% before their batches | Met. [The whole release](comparison_with_0_2.md) took 5 to 18% more than 0.2.0 |
| Data of 0.2.0 opens, and a rolling upgrade is clean | `test_stored_releases.py` and `test_rolling_upgrade.py` pass. The rolling upgrade [from 0.2.0](fault_checks.md) was clean when snapshots arrived | Met. Today's release upgrades 0.2.0 only with a full stop |
| Remove `WriteTracker` and the in-doubt downgrade | [Both are still needed](#kept-or-left-out). Pins now also use the tracker to read through the row cache | Not removed |
