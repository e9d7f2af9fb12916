# Provisional commits

## Problem

`standby` committed 11,700 one-batch bookings/s against 15,900 without survival. [The first design](standby.md) logged a commit only once its intent was witnessed, so that no reader needed a rule.

## Where the time went

Temporary counters in the coordinator and the participant gave these means for bookings with a remote part, in ms from the start of the round. Each column is one run of 8 s,
`tools/benchmark` on an idle 32-core machine, and one leader's mean over 5,000 commits. The longest round trip of a booking was 111 to 119 ms.

| | `booking`, `none` | `standby` | Decision early, home locks late | Both early | `statements --mirrored`, `none` | `standby` | Both early, start at 0.4 |
|---|---|---|---|---|---|---|---|
| Home part starts | 61 | 32 | 32 | 32 | 61 | 32 | 50 |
| It has its locks | 84 | 43 | 63 | 53 | 76 | 62 | 71 |
| Last vote | 136 | 131 | 147 | 141 | 132 | 148 | 148 |
| Commit proposed | 145 | 152 | 157 | 145 | 137 | 185 | 155 |
| Reply | 149 | 158 | 185 | 167 | 141 | 192 | 204 |
| Home locks held | 64 | 115 | 121 | 98 | 64 | 131 | 100 |
| Remote locks held | 141 | 148 | 153 | 144 | 134 | 178 | 161 |
| Bookings/s | 15,922 | 11,684 | 12,526 | 13,610 | 11,749 | 8,950 | 9,412 |
| p99, ms | 409 | 648 | 582 | 449 | 676 | 2,230 | 1,814 |
| Server CPU per booking, µs | 642 | 1,134 | 1,030 | 954 | 1,522 | 2,190 | 2,023 |

The second column's waits look short because its tuner had chosen short timeouts, and only the attempts that committed count. The last three columns were offered 12,000/s.

1. **A witness takes 92 to 102 ms:** the nearest round trip of 82 ms, two writes of a log, and ticks. Only 10 ms of that could ever go.
2. **The cost was a feedback.** The intent follows the home part, so each wait for a home lock delayed the commit by as much, and with it the release of every other lock at every site.
   Without survival, the home part can wait for half a round trip at no cost.
3. **The statement style is bound by the processors of one machine.** The nodes get about 19 cores there in each of the last three columns, so the rate is that divided by the CPU time of a booking.

## Options

`build/simulate_tuning workload=booking scale=0.25 clients=300 seconds=10 warmup=3 cpu_scale=0.3 mode=off standby=1`, one seed. Without survival it gives 17,903/s. The prototypes had no rules for readers.

| Option | Home part starts at, of the round trip | Bookings/s | p99, ms |
|---|---|---|---|
| The first design | 0, 0.1, **0.25** | 13,938, 14,041, **13,629** | 572, 548, **540** |
| Log the commit and release the other sites at the last vote; decide the home part once witnessed. It needs no rule for readers at home | 0.1, 0.25 | 14,535, 14,308 | 515, 495 |
| Release the home locks then too; reply after a further record | 0.1, 0.25, 0.4 | 15,762, 15,563, 14,984 | 396, 369, 352 |
| **Built:** the same, and the leader replies at the receipt | 0.25 | **15,902** | **344** |

Starting at half of the round trip, as first planned, is worse in a closed loop: locks are then as short as without survival, but each reply comes 30 ms later.

Not tried: every participant could decide from the votes and the intent, which it witnesses anyway. Its own prepare must be witnessed first, so it would still hold its locks for 92 ms, and the coordinator could no longer abort by itself.

## Hiding the window

[The manual](../docs/standby.md#provisional-commits) has the rules. Each reuses a mechanism that readers already obey.

| Reader | Considered | Why not |
|---|---|---|
| Snapshots | Hold back the closed timestamp | Some commit is always provisional, so every read would wait, whatever its rows |
| Speculation | Refuse a row with a provisional commit | A hot counter always has one. Lowering the base timestamp turns the commit into a pending change, and `UPDATE 1` stays certain |
| Locked reads | Wait for all provisional commits | It adds up to 90 ms to each statement of an interactive transaction |
| Reservations | Wait as a locked read does | The same, on each hot counter. The escrow could already count a committed delta as one that may be lost, so the commit simply keeps its reservations |
| Other sites | Nothing, since each message carries the log | A receiver handles a vote or a decision once it has only *proposed* the segment. It could show the rows, and then lose that segment with its leader |

A checkpoint has the provisional commits, and a node drops its held replies when a snapshot replaces its log, because their indexes may then name a successor's entries.

## The gain by itself

`tools/benchmark --survival standby --warmup 6 --seconds 10` on an idle 32-core machine, three alternating runs of `118071e2` without and with the change. Two runs, marked *, waited over 60 s for other tenants.

| | Without | With |
|---|---|---|
| `booking`, bookings/s | 12,067, 12,261, 11,958* | 13,842, 14,155*, 13,969 |
| Its p99, ms | 638, 637, 663* | 437, 448*, 440 |
| `statements --mirrored --rate 12000 --clients 400`, bookings/s | 9,820, 10,685, 8,131* | 12,183, 9,998*, 11,653 |

## A counter that each booking needs

`LockTimeTest` runs statement-by-statement bookings on mirrored tables in virtual time, with 100 ms between all sites. Each takes the next number of one counter with `RETURNING`. The table has the time between commits, in round trips.

| The booking | `none` | `standby` |
|---|---|---|
| Counter at home, and no remote row | 0.04 | 1.09 |
| Counter at home, then or before it a remote row | 1.58 | 1.40 |
| Two chained counters at home, then a remote row | 1.58 | 1.36 |
| Counter at another site | 2.07 | 2.14 |

Chains cost nothing. The half round trip above the limit is the wait for the mirrors: all results must be true at one timestamp, the number is true only after its predecessor's commit, and a mirror closes that timestamp a one-way delay later.
**That was not removed.** It needs commit timestamps that precede the decision, or a weaker guarantee for results before COMMIT.
A remote counter takes one round trip to return the number and one to commit. Under `standby`, a number must also be final before the next client gets its successor, which bounds the first row.

## What failed in testing

A seed whose mirrors never stopped lagging was first blamed on slow pages of a copy. The cause was a relay that took an idle witness's log for a busy one, and it preceded this change.
Random seeds did not catch an early `COMMITTED` status, so the races now cancel half of their commits.
