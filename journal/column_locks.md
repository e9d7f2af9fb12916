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

## Shapes from applications that were written from the manual

24 clients at 4 sites, 100 ms apart, change one mirrored row and insert two others. One run of 4 s each, on a busy machine.
A plain reserved update gives about 220 to 240/s.

| Statement | Cause | Change | Before, /s (retries each) | After |
|---|---|---|---|---|
| `amount = amount + 1.5` on `numeric` without a scale | A delta needs a unit | The unit is the scale of the row's value, and the reservation has a bound on that scale | 19 (7.4) | 220 (0) |
| `SELECT price ... AND n > 0`, then the decrement | The query read `n` | By key, the condition is a reservation without deltas | 21 (7.0) | 251 (0) |
| `UPDATE ... AND n >= 5` on a sold-out row, with no inserts | A reservation waited for the previous refusal's read, only to be refused | It is refused at once if no holder can change the counter | 61 (0.4) | 558 (0) |

A `numeric` of more than 18 declared digits is now reserved while its value has at most 18.

These still exclude each other, at 10 to 20/s: `float8` sums, which do not commute; an indexed `updated_at`; `greatest()`, `CASE` or `||` over a changed column;
assigning a column that the condition reads; a range scan that filters on a counter; and `SELECT *` before the decrement, which is what an ORM's `get()` sends.
Not built: a bound for each row of a range, since rows that do not match need one too; and dropping an assignment that leaves its value unchanged.

## `coalesce()` of a counter, and advisory locks

`SET n = coalesce(n, 0) + 1` read its counter, and so excluded its like. No reservation is granted on NULL, so the rule can treat `coalesce()` as its first operand.

`BEGIN; SELECT pg_advisory_xact_lock(k); UPDATE ...; COMMIT` took three round trips if another site kept the key: 314 to 332 ms at 100 ms, in two alternating runs.
COMMIT now marks the lock as ending during its own round, and releases it afterwards: 208 to 218 ms. Only a `pg_try_advisory_lock()` that meets the mark waits, for up to 2 s.
A plain asynchronous release would let that function return false after COMMIT had returned. Releasing inside the transaction would let the waiters' polls abort it.
