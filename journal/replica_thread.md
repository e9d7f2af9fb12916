# The saturated replica thread

## Roofline

`booking` without contention or mirrors: 8 sites of 3 nodes, one 8-core virtual machine a site, 4 million rows, 1,300 clients a site.
It committed 42,800/s with the leaders' replica threads 90% busy, or 168 us a booking. 80,000/s allows 90 us.

| Role, from call graphs | Share | us | Can it leave the thread? |
|---|---|---|---|
| Participant: locks, programs, sealing, decisions | About 40% | 67 | Only by partitioning keys |
| Reads of RocksDB | 15% | 25 | Yes |
| Coordinator | About 12% | 20 | Yes, with a sequencer |
| Sockets, TLS and the encoding of messages | 11% | 18 | Yes |
| Reads of the row cache | 8% | 13 | No |
| Applying entries | 7% | 12 | In part |
| Encoding entries, and Raft | 4% | 7 | In part |
| A poll for schema jobs, whose scan sorted the recent writes | 2% | 3 | It is now skipped unless they changed |

Everything that can leave without a redesign gives about 115 us, or 63,000/s. A separate coordinator would give about 75,000/s.
The target needs the participant partitioned too. Neither was built; see "A second thread" for what was.

## Changes

40 million rows, one machine a node, 1,500 clients a site, alternating. Leaders changed between runs, and the slowest one sets the rate.

| | Bookings/s |
|---|---|
| Prefetching from 15% of a thread instead of 35%. RocksDB left the thread's profile | 37,101; 46,344; 44,083 |
| With that, the `wan` thread | 42,191; 50,056; 37,243 |

On three machines that led in both of the middle runs, the `wan` thread took the replica thread from 133, 158 and 164 us a booking to
123, 147 and 165. That is 5%, for 14% of another core, so it runs only if the site has more than 4 cores. The totals are within the noise.

Wrong guess: the thread ran 85% of the time, so it seemed to lose its processor to the workers that it woke. Neither `SCHED_BATCH` for
all others nor a core of its own changed that by more than 3 points.

## Overlapping the cache misses

`tests/leader_benchmark` runs one saturated leader in virtual time, with a real row store and without sockets, followers or log writes.
A transaction's objects leave the cache during each round trip, but messages and entries name many transactions at once. So the leader now
prefetches their branches, locks, prepared writes and rows breadth first, before it handles the first.

With that came four smaller changes: `IdMap` replaces the B-trees and Abseil tables by transaction id; a record is encoded when it is
appended; a cached row is read without sharing the store's version; and a vote skips the search for concurrent assigners unless a lock
assigns blindly. **They were not timed apart.** Five alternations on a shared 32-core machine with a load average near 20:

| us a booking | Before | After |
|---|---|---|
| Replica thread | 91, 104, 91, 93, 105 | 66, 80, 75, 68, 65 |
| All of the benchmark's threads | 134, 156, 136, 137, 153 | 116, 127, 119, 111, 109 |

The replica thread's median fell by 26%. If a real leader gained as much, 168 us would become 124, and 80,000/s allows 90.
That is an extrapolation: this change was not timed by itself on separate machines.

The remaining profile is flat. With callees: applying entries 18%, running operations 13%, acquiring locks 11%, parsing and planning
parts 7%, committing updates 6%, releasing locks 4%. Page faults take 8% across these, probably because the run is short.

## A second thread

Call graphs of `leader_benchmark` gave the participant about two thirds of the thread. A real leader adds sockets and Raft to the other third.

| Design | Estimate for the busiest thread | Verdict |
|---|---|---|
| Run operations on other threads, and nothing else | 0.75 | Too little by itself. It became the second step |
| A thread for the coordinator | 0.85 | It is only 13%, and needs the clock at every commit |
| Apply entries on another thread | 0.9 | Snapshots, streams and backups all read that state |
| Partition locks and execution by key | Under 0.5 | Range locks, deadlock detection and one prepare for all partitions would have to be redesigned. Not built |
| The whole participant as a pipeline stage | 0.6 | Built |

The stage changes no rule of the protocol. The participant gets the calls that it got before, in their order and with their clock values, and its
records and messages appear later. Four places could see that delay:

- An entry could close a timestamp that an unfinished batch still uses (planted as `mirror_closes_unfinished_batch`).
- A snapshot could miss a commit whose record is still in a batch (`column_batch_hides_commit`). Plain seeds did not catch that in 100 s.
- The store can be ahead of what the participant knows to be applied. `SKIP LOCKED` would then have added a decided delta twice to a row that it peeks at.
- A participant that hangs on its disk would no longer stop the heartbeats. So the replica thread waits for a batch that is 250 ms old.

The second step *precomputes* a transaction's only part on the prefetching thread, which has parsed it anyway. An earlier attempt to parse there failed
because the objects were cold when they ran. The result is now flat: lock requests, the rows that were read, and the encoded result and writes.
A part with a range lock, an undeclared lock, an earlier round or earlier parts is not precomputed.

All figures are from a shared 32-core machine with a load average of 50 to 140. **None is from separate machines, and no leader was saturated on real
processes, so the gain in bookings/s is not measured.** The variants of one row ran at the same time.

| `leader_benchmark`, us a booking | Before | Stage on the replica thread | Own thread: replica, participant | Precomputing: replica, participant |
|---|---|---|---|---|
| 1 | 129 | 154 | 45, 98 | |
| 2 | 119 | 126 | 40, 90 | |
| 3 | 115 | 105 | 35, 73 | 41, 60 |
| 4 | 110 | 127 | 39, 80 | 38, 59 |
| 5 | 83 | 90 | 28, 60 | 25, 44 |
| 6 | 68 | 95 | 33, 62 | 27, 45 |
| 7 | 71 | 54 | 31, 60 | 32, 48 |
| Busiest thread over "Before", median | 1 | 1.08 | 0.76 | 0.54 |
| All threads over "Before", median | 1 | 1.12 | 1.04 | 1.07 |

Prefetching a message's requests and a job's lock entries together gave 59.7 to 57.7 and 58.8 to 57.3 us. Rows 5 to 7 include it.
Three more pairs of the first two columns gave 128 and 134, 144 and 144, 107 and 131.

Real processes: 3 sites of 3 nodes, 1 million rows and 150 clients a site, no contention, 20 ms or 10 ms apart, at 2,200 to 5,700 bookings/s.
The times are those of the three leaders, from `/proc/PID/task/*/schedstat`.

| us a booking | Replica | Participant | Workers | All threads of all nodes |
|---|---|---|---|---|
| Before | 190 | | 90 | 643 |
| Stage on the replica thread | 170 | | 44 | 508 |
| Own thread | 78; 85 | 107; 107 | 43; 61 | 518; 574 |
| Precomputing | 86; 84 | 64; 61 | 135; 131 | 606; 606 |

A third run with the own thread reached only 697 bookings/s, at 224 and 222 us. In a fourth, loading the rows failed, and the error's text was lost.
The load average was over 120 in both. Later loads, and the cluster tests of bulk writes with the thread always on, did not fail.

On the replica thread, the stage's own functions take about 2.5% of that thread in a profile at 1,300 bookings/s a site. Three alternations at that rate
gave 729, 642 and 700 us of server CPU before, and 790, 648 and 799 us after, but the first and third had started the thread, as described next.

Two wrong guesses about when to use the threads:

- Precomputing was first tied to the participant's thread. On real processes it cost the workers 70 us to save 45, and its wake-ups nearly doubled the median
  latency on the overloaded machine. It now starts only when that thread is busy itself.
- The thread first started at 65% of a core and ended at 52%. Its hand-overs add load, so after one busy window it stayed on at 1,600 bookings/s a site,
  for about 100 us a booking. Both limits are now 75%.

Neither step lowers the CPU time of a booking. What remains on the participant's thread while it precomputes: acquiring locks 20%, receiving requests 13%,
committing updates 11%, releasing locks 7%, validating reads 3%. Only partitioning by key would divide that further.

## Statement by statement

With speculation on the gateways, the replica thread is 46% busy at 1,400 bookings/s a site, against 81% before. The limit is now the four
gateway threads, at 700 to 1,500 us a booking on these machines. About 36% of that is speculation, half of it reading rows, and about 35% is
sockets, TLS and wake-ups. Clients on all nodes therefore commit 29,800/s, against 18,100/s on the leaders alone.

## Serial keys

[Since changed](sequences.md#deferring-the-confirmation). A value cost an exchange with the leader and its confirmation. Without the confirmation, a deposed leader could hand out a
value below later ones, or miss a `setval()`.

pgbench sent single-row inserts to one site of 3 nodes at b6757cc, in two runs of 2 s on a busy machine:

| Clients | `bigserial` key, inserts/s | Key from the client |
|---|---|---|
| 1 | 897, 718 | 1,080, 1,074 |
| 32 | 6,953, 15,165 | 16,994, 28,895 |

A request can queue twice: a gateway thread has one exchange in flight for each counter, and Raft batches confirmations. Not tried: letting
the INSERT's own commit in the same term stand for the confirmation, which must also withhold the value from errors and `currval()`.
