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
paged got its race later: `race_large_result_not_settled`.

## Kept or left out

- `WriteTracker` stays. A writer's scan with `LIMIT` and its undeclared locks still validate against current rows.
- The downgrade of an in-doubt additive schema change stays. Snapshots help only readers, and writers need the table too.
- Followers do not take over other sites' scans. Leaders had the capacity in every run.
- A statement that streamed rows and then reached a further site got 40001 on every try under load, because it could no
  longer start over. A join now withholds its first 2 MiB, and then starts over with every site's clock. One that ends in a
  sort or a grouping does so only if it ran a round while withholding; otherwise it can still get that error.
