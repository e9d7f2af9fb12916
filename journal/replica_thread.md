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

## A flatter participant

Target: 90 us a booking on the leader's thread, with 12,000 bookings/s on one 32-core machine. **It is missed by a factor of three.**

`tests/leader_benchmark` runs a leader and a follower in virtual time, with real row stores and encoded messages. The machine had a load average near 100, and one binary took from 82 to 143 us.
So the binaries of a comparison ran at the same time on one core. Each figure is the median of 7 samples of one such run. Two runs on separate cores had put the first change at 2% and 7%.

| Change, each on top of the last | Leader, us | Its workers, us | Leader's allocations |
|---|---|---|---|
| Before | 125 | 42 | 270 |
| Parts are read in place, and small results are encoded at once | 125 | 38 | 234 |
| `IdMap` for branches, transactions, holders and reservations | 126 | 37 | 229 |
| Keys, held locks, updates and unapplied rows are inline | 117 | 36 | 185 |
| A turn's parts, and a message's decisions, prefetch their rows and locks together. Workers read a deferred home part's rows | 107 | 38 | 180 |
| Second run: `MultiGet` for uncached rows. Ticks and the gateway's encoding came in between, and explain the leader's part | 104 to 99 | 35 to 32 | 172 |
| Third run: checked table versions are remembered; no zeroing of inline buffers; a vote skips the search for assigners; a cheaper sort. Within the noise, and not timed apart | 84 to 83 | 25 to 24 | 173 |

The follower went from 15.5 to 13.7 us, from prefetching the keys that a batch overwrites. It has 22 allocations.

Real processes on an idle 32-core EPYC machine: `booking`, 8 sites of 3 nodes, 4 million rows a site, 12,000/s offered, three alternations. Both versions have the first row above.

| us a booking | Before | After |
|---|---|---|
| Leaders' replica threads | 338, 318, 304 | 272, 285, 269 |
| Of that, in the kernel | 102, 73, 71 | 61, 65, 63 |
| Their workers | 2, 2, 2 | 31, 32, 30 |
| Gateways, which did not change | 201, 188, 182 | 193, 201, 191 |
| Followers' replica threads | 81, 77, 75 | 77, 80, 76 |
| All threads | 708, 667, 642 | 657, 684, 647 |
| p99, ms | 307, 300, 294 | 308, 320, 324 |

So the thread gained 14%, but two thirds of that only moved to the workers, and the total is within the noise.

**What is left** is flat. A real leader with a `wan` thread, at 1,300 bookings/s, had: the kernel 18%, RocksDB 10% (the remote parts' rows), applying entries 10%, running operations 9%, taking locks 7%, receiving and
planning parts 7%, decisions and home commits 9% with their prefetches. No function has 3%. The same code takes two to three times as long in a real node as in the benchmark. The likely cause is that it
runs only a few times after each wake-up, with cold caches; there were no hardware counters to confirm that. Of the 173 allocations, about 110 are messages and records.

| Tried or considered | Result |
|---|---|
| The executable's code on huge pages, at two of four sites of one cluster, and then at the other two | No gain: 323 and 326 us against 322 and 322; 274 and 258 against 252 and 262. It was not checked that the kernel granted the pages |
| The row inside its lock entry, so that one probe finds both | Not built. With prefetching, all probes of the row cache are about 3% of the thread. Large commits and home commits reach the store without passing the lock table, so each would have to invalidate entries |
| Workers read every uncached row | Not built. A remote part would miss its tick's entry and vote 4 ms later, or each tick would need another wake-up. A home part has half a round trip to spare |
| Entries applied in place | Not built. Parsing is 1% of a leader and 7% of a follower, and a prepare's writes must be copied anyway |

Wrong guesses: removing a third of the allocations was expected to give far more than 7%, and `IdMap` something by itself. It only pays as the first step of a prefetch.

### Is the cost in the wake-ups?

The leader runs about 100,000 instructions a booking in `leader_benchmark`, and a real one takes 180 to 270 us. The guess above was that each tick starts with cold caches. **Four experiments contradict it.**
Each had 4 sites at 1,500 bookings/s each on a busy machine, and changed two sites of one cluster and then the other two, or ran two clusters at once. Two equal halves of a cluster differed by up to 4%.

| Experiment | Result, us a booking |
|---|---|
| Each tick starts by prefetching the 6,000 lines of code that a profile found | Leaders: 212 against 214, and 240 against 240 |
| The leader's thread is pinned to one processor. It migrated only 17 times a second | 204 against 200, and 212 against 214 |
| Ticks of 8 ms instead of 4 | Leaders: 196 against 213. Log writers: 47 against 68. All threads: 483 against 533. Not adopted: a cross-site round would take 6 ms longer, and hold its locks for 4 ms longer |
| Gateways read their clients on ticks | [No gain](event_loop.md#ticks) |
| A follower without readers applies its entries every 30 ms (kept) | Followers: 58 against 62, and 60 against 66 |

So the cost is paid for each booking, in some hundreds of separate cache misses. Of the leader's samples, the kernel has 20%, RocksDB 13%, Protocol Buffers 10%, TLS 5%, the allocator 3%, and the rest of the code 49%, in which no function
reaches 2%. A read of an uncached row takes about 18 us, 30% of its instructions in LZ4. Reaching 90 us needs a transaction's state in one contiguous record, from its message to its log entry. That was not built.

On a 32-core machine, with 8 sites, 4 million rows a site and 12,000/s offered, 3b7881a1 and 0e8f62b1 ran alternately. Between them are the last two rows of the first table above, the follower's batches, and cheaper TLS records.
The host was busy, and had two speeds, so only runs at the same speed compare: the gain is about 4%. The targets of 380 and 90 us are **missed**.

| us a booking | 3b7881a1 | 0e8f62b1 |
|---|---|---|
| All threads | 803, 798, 597 | 766, 579, 755 |
| Leaders' replica threads | 346, 350, 246 | 331, 243, 333 |
| Followers' replica threads | 87, 87, 71 | 78, 62, 76 |
| p99, ms | 375, 761, 295 | 345, 298, 342 |

## Statement by statement

With speculation on the gateways, the replica thread is 46% busy at 1,400 bookings/s a site, against 81% before. The limit is now the four
gateway threads, at 700 to 1,500 us a booking on these machines. About 36% of that is speculation, half of it reading rows, and about 35% is
sockets, TLS and wake-ups. Clients on all nodes therefore commit 29,800/s, against 18,100/s on the leaders alone.

## Serial keys

Not changed. A value costs an exchange with the leader and its confirmation. Without the confirmation, a deposed leader could hand out a
value below later ones, or miss a `setval()`.
