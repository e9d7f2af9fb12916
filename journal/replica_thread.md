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
The target needs the participant partitioned too. Neither was built.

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

## Statement by statement

With speculation on the gateways, the replica thread is 46% busy at 1,400 bookings/s a site, against 81% before. The limit is now the four
gateway threads, at 700 to 1,500 us a booking on these machines. About 36% of that is speculation, half of it reading rows, and about 35% is
sockets, TLS and wake-ups. Clients on all nodes therefore commit 29,800/s, against 18,100/s on the leaders alone.

## Serial keys

Not changed. A value costs an exchange with the leader and its confirmation. Without the confirmation, a deposed leader could hand out a
value below later ones, or miss a `setval()`.
