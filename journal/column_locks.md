# Locks by column

## Problem

A popular slot was fast only while every statement did nothing but subtract. `stamped`, which also assigns
`last_booking_id`, committed 1,650 to 1,871/s with a p99 of 12 s, against 16,000/s for `booking`.

## Result

8 sites of 3 nodes on one 32-core EPYC machine, 4 million rows and 300 clients a site, not mirrored. Three alternating runs of
15 s after 6 s of warm-up, with `tools/benchmark`. Every run was correct. These runs are too short to show decay.

| Commit | Workload | Commits/s | p99, ms | Server CPU for each booking, us |
|---|---|---|---|---|
| cb3e389 (before) | `booking` | 16,401; 16,431; 16,439 | 417 to 427 | 655; 638; 647 |
| 5bfd99a | `booking` | 16,475; 16,398; 16,431 | 407 to 415 | 630; 667; 664 |
| 5bfd99a | `stamped` | 16,120; 16,129; 16,239 | 407 to 423 | 697; 700; 685 |

The hope that `booking` would cost less CPU was not met. Deltas no longer pass through protocol buffers, but each wagon's row is now
read again when its decision arrives. The mechanisms below were measured only together. The rejected options were not built.

## Decisions

**One mode with four masks.** Reads, assignments, deltas and bounds. Existence and the lock of `FOR UPDATE` are two more bits, so the
whole conflict table is two tests. With three masks, a read of `capacity` would conflict with every booking under `booked <= capacity`.

**The leader resolves, and logs the finished row.** If replicas applied updates themselves, replay after a crash and the mirrors' row
copier would no longer be idempotent, and every copy would read a row for each write. The price is one row in the log for each update.

**Stamps are a prefix of the row.** The first plan kept them in the replicated state, as notes on undecided prepares. A snapshot then needs
the *lowest* stamp that supersedes each late assignment, so the notes of one in-doubt prepare grow without bound, and checkpoints, mirrors
and restore each need them. In the row they cost about 20 bytes, only on contended cells, and one branch in the decoder. Snapshots with
different bases can have different stamps, so the mirror checker compares values only.

**Clocks come from echoes.** The design asks other sites for a confirmed clock. Only the leader of a transaction's own term can commit it,
so a clock from that term or a later one needs no confirmation, and every message already carries a clock and an echo. Moving the clock past
a silent site's lease would avoid a wait of up to 3 s. It was rejected: in a partial partition that site keeps getting new leases, and the clock would run away.

**Programs reserve through the view.** A run assumes that its reservations are granted, and the round requests them afterwards. That one
mechanism covers joins, subqueries, upserts, ranges and indexes. Only a statement that does nothing else still declares its reservation and skips its program.

**Any prefix of a holder's reservations may commit.** This replaces the rule that refused a revocable delta against earlier ones, which
fails for an expression that is first bounded later: -5 on x and a revocable +5 on y do not cancel in x + y.

## What went wrong

- Locking a program's counters in advance would deadlock every sold-out row: all refused transactions hold the counter, and then need to read it.
- A large row or statement needs the whole row after it has locked only its columns. Two such statements deadlocked. Each now gives up its
  unused right to assign first. The first version did so only for a lock with the same bounds, and still deadlocked on a large row within a range.
- An UPDATE of a whole table waited twice, first for its columns and then for whole rows, and sometimes timed out under load. A site now
  counts up to 1,024 rows of a range before it chooses the mode.
- Whether a holder may pass the queue first depended on waiters that arrived later, and nothing re-examined the queue for them. The randomized test found the lost wakeup.
- `x <= 2 * y + 1` produced an overflow bound without any column, which stopped the node. The comparison of random reservations with their UPDATE found it.
- The replay of commits found a lost `ROLLBACK TO` in about 2% of the seeds: the empty part after a retry's remembered locks cleared the undo log.
- `SKIP LOCKED` could wait for every prepare on its table to see acknowledged rows, but then each consumer of a queue would wait for the others.
  It now looks at rows as they will be after those commits, and waits only if it wants one.

## Limits

- A condition on a counter that is not a conjunction of linear comparisons, such as `cap IS NULL OR n <= cap`, or whose other column is NULL, reads the counter.
- A transaction at one site that assigns a cell beside remote prepares waits for a round trip, even if their decisions arrive sooner.
- Equal timestamps are too rare in the simulation for a planted defect, so a unit test covers the tie-break.
