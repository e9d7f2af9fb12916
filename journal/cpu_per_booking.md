# CPU per booking

Target: 500 us for all replicas together, and 250 us as an aim. `tools/benchmark`, 8 sites of 3 nodes,
`booking` at 300 clients a site, on 32-core virtual machines.

## Roofline

A booking has 8 rows at 3.7 sites: 2.7 prepare records, 2.7 decisions and one commit record, each on 3
replicas, 8 row reads and 24 row writes. Measured alone, with warm CPU caches:

| Work | us a booking |
|---|---|
| Protocol and SQL on the gateway (`gateway_benchmark`, 2 connections) | 13 |
| Programs at the sites | 8 |
| Row writes, with flush and compaction, on 3 replicas | 55 |
| Uncached row reads at full size | 45 |
| Log syncs: 24 nodes, one every 3 ms, 50 to 125 us each, at 16,000 bookings/s | 25 to 60 |
| One read and one write on the client's socket, with TLS | 15 |

That is 160 to 200 us before any peer message. The first profile showed 840 us, and no function above 3%.
The same gateway code takes 13 us with 2 connections and 45 us with 300. So the cost is cache misses: a
thread runs for a fraction of a millisecond and sleeps, a transaction's objects lie untouched for 100 ms,
and a random load costs 720 ns on these machines. The kernel took 30%, mostly in wake-ups.

## Changes

| Change | us a booking, before and after | Kept |
|---|---|---|
| Remove `-O0` from the argument parsers, whose template instances the linker chose for the whole server | 25% of a bulk load's CPU | yes |
| Raft batches of 3 ms under cross-site load (`event_loop.md`) | 969, 705 | yes |
| Keep final writes and commit results as bytes, parse log entries on an arena, and pass parts through the coordinator as bytes | 1108, 949; 886, 753; 800, 693 (three alternations on a noisy host: 14% each time). The two commits were not timed apart | yes |
| jemalloc on transparent huge pages | 949, 1083; 753, 753; 693, 692, and 90 MiB more memory | no |
| Link-time optimization | 949, 1165; 753, 769; 693, 733 | no |
| Event-loop turns of 1.5 ms instead of 0.5 ms | 753, 684; 693, 703: within the noise, and it adds latency | no |

Wrong guess: huge pages looked certain to help on a machine where a TLB miss is that slow.

## Uncached reads

On separate machines with less page cache than data, the leader's replica thread blocked on disk reads, and
the rate fell from 12,000 to 6,000-8,000/s. Rounds now prefetch their rows on 8 threads before they lock.

Prefetching costs more than it saves when reads hit the page cache. With 3 sites at 4,500 bookings/s each,
jobs of 12 keys spent 16% of all CPU in the workers' wake-ups, against 12% in RocksDB itself. So the store
asks for it only while uncached reads take over 15% of a thread, jobs hold up to 48 keys, and the cache's
mutex spins before it sleeps.

## Result of 0.1.0

649 to 747 us at full size and 300 clients a site, and 1,049 us at a steady 12,000/s, where batches are smaller
and that machine was slower. In the second case the profile was: replica threads 54% (17 in the kernel, mostly
waking other threads), gateways 18%, prefetch threads 14%, log writers 13%. Without contention the rate was
20,310/s against a target of 20,400.

On separate machines, at full size and without contention: 43,434 commits/s at 1,200 clients a site, and 39,655
at 2,400, against a target of 50,000. The leaders' replica threads were saturated.

## Fewer syncs, messages and cache misses

Unless stated: 3 sites of 3 nodes with 10 million rows and 280 clients each, on four 8-core machines, alternating,
8 to 16 runs of each version. Two copies of one binary differed by 1% in the mean and 8% in single runs.

| Change | Mean CPU a booking | Kept |
|---|---|---|
| The follower that the majority does not need gets a batch every 40 ms; a follower starts its write before it applies; requests to nearer sites wait up to 4 ms for another message; prefetch from 35% of a thread, not 15%; flushes sort by a copied key prefix. These were not timed apart | 819 to 710 us | yes |
| A lock entry holds its first holder and its bounds inline; one wake-up a turn for each worker pool; prefetch instructions for branches and lock entries | 696 to 692 us: within the noise | yes: the lock table's share of the saturated leader fell from 17% to 14% |
| Profile-guided and link-time optimization | 696 to 676 us | no: it doubles the build |
| Larger thread caches in jemalloc | 692 to 692 us | no |
| Huge pages for the heap | 717 to 696 us; 571 to 513 us on saturated leaders | yes, with 4 arenas: an idle node takes 57 MiB, against 38 before and 106 with an arena for each thread |
| Prefetch instructions for portals and statements at the gateway, and OpenSSL's released buffers | 713 to 705 us: within the noise | no |

The first two rows on 8 sites, 32 cores and 10 million rows a site, three alternations:

| | Before | After |
|---|---|---|
| `booking`, commits/s | 16,283, 16,307, 16,428 | 16,460, 16,348, 16,381 |
| CPU, us | 720, 652, 650 | 592, 611, 565 |
| CPU with turns of 1 ms, which cost 1.3% of the rate | | 535, 506, 536 |
| No contention, commits/s | 19,870, 20,161, 20,377 | 20,122, 20,344, 20,362 |
| CPU, us | 716, 661, 603 | 539, 513, 484 |
| Commits/s with Raft batches of 2 ms | | 20,309, 20,442, 20,093 |

With every change, four alternations without contention gave 16,816 (a starved host), 20,507, 20,416 and 20,232/s with
Raft batches of 3 ms, and 18,955 (likewise), 20,048, 20,598 and 19,973/s with 2.5 ms. Shorter batches lengthened p99,
probably because 24 nodes share one disk, so 3 ms stays. Both targets remain missed, CPU by about a tenth and the rate by 0.3%.

Deferring a follower had been rejected untried, because each commit would wait for one particular disk. A timeout
of 10 ms, after which the leader sends to all, bounds that, and p99 did not move.

Wrong guess: threads that run for a fraction of a millisecond seemed to be limited by instruction misses.
Profile-guided optimization would then have gained far more than 3%. The misses are on data: a dependent load
costs 200 ns here even within 16 MiB. The earlier verdict on huge pages came from three noisy runs.

`O_DIRECT` with `O_DSYNC` made a log write 30 to 50% cheaper in a microbenchmark, about 3% of the total. It was not
adopted: frames are aligned to 512 bytes, which disks with 4 KiB sectors refuse, and some file systems refuse the flag.

## Growth

8 sites on separate machines, full size, no contention, 1,000 to 1,300 clients a site. One run each, in this order.
Every site's transactions visit the slowest leader, and a machine's speed changes from minute to minute.

| Version | Commits/s |
|---|---|
| With the first two rows above | 38,282, 43,247 |
| Turns end after 1 ms, or 3 ms, instead of 256 events; not kept | 31,048; 28,625 and 33,523 |
| Without that, and with the slowest leader's machine replaced | 41,517 |
| The same with huge pages and larger thread caches | 44,268, 45,219 |
| The prefetching thread parses the parts; larger thread caches, no huge pages | 47,980 |
| A branch's round state is a separate allocation; default allocator | 48,506 |
| With huge pages | 51,074, 51,304 |
| With 4 arenas | 50,884; 54,032 with 1,300 clients |
| Release 0.2.0, 1,300 clients, five runs | A, 55,116, B, 50,973, 53,236 |

The rates of runs A and B were cut from the output. A's worst 5 s were 54,138/s. B acknowledged 1,071,311 bookings with
its warm-up, against 1,089,039 and 1,103,533 in the last two runs, so it may have been just below 50,000/s.

Wrong guess: the plan was to move sockets and TLS to a thread of their own, because they took 22% of the replica
thread in a local profile. At saturation messages are large, and system calls take 5%. The thread was waiting for
memory. A round was parsed, waited some milliseconds for its rows, and had left the cache by then. Now the replica
thread only passes the bytes on. When they return, it looks up all of the job's keys together, so that the misses
overlap, and parses each part just before it runs.

Shorter turns were meant to keep the sites from starving each other, since no replica thread showed more than 88%.
The rest was steal time and interrupts, not idleness, and long turns are what makes a saturated thread efficient.

## By cause

The profile is flat by function, so this pass counted causes instead. `booking`, 8 sites of 3 nodes, 12,000/s offered, 4 million rows a site, in microseconds a booking.
The threads' totals are from an idle machine, and are divided by the call graphs of a busy one.

| Cause | About | What bounds it |
|---|---|---|
| The gateways | 175 | See [their own page](gateway_statements.md) |
| Two log syncs for each tick | 80 | A sync sleeps four times here: for its task, its data, its inode and the disk's flush. This ext4 has no journal, so `fdatasync()` also writes the new modification time |
| Peer sockets, TLS and wake-ups of replica threads | 95 | 16 messages and 5 wake-ups for each tick and site |
| Uncached rows | 50 | An estimated 15 us a key. The read and its decompression are a third of that, and the rest is RocksDB's search |
| The leaders' transaction logic and apply | 160 | 11,600 distinct sampled instructions, whose hottest source line has 2% of the thread. A dependent load takes 165 to 210 ns, even within 4 MiB |
| The followers' apply | 40 | Likewise |

A site wakes a thread 5,500 times a second, or 3.7 times a booking. With ticks twice as long all of that [saves only 50 us](replica_thread.md#is-the-cost-in-the-wake-ups), so no schedule reaches the required 380 us.

**Kept.** One run of each version on an idle 32-core machine, under `perf record`. The changes touch different threads, so each row names its own. The gateways, which did not change, differed by up to 12%.

| Change | Where | Before | After |
|---|---|---|---|
| GCC 12's `std::ranges::copy()` moves bytes singly if its source is const. Every TLS record and every mirrored row passed through it | `write_record()` under `standby`, share of all CPU | 4.9% | Under 0.4% |
| With that, each entry is compressed once for its 28 copies at witnesses | All threads under `standby`, 400,000 rows | 855 | 790 |
| | Of that, all but the gateways | 688 | 603 |
| The prepares that a batch decides are prefetched together, and the copy above | `mirror` threads, `procedure --mirrored` | 149 | 134 |
| The main thread is told of changes of the status, instead of polling every 50 ms | Idle cores: main threads; all | 0.028; 0.33 | 0.003; 0.285 |
| A leader's own log write does not wake it before its follower's response, and streams share their output buffers | Leaders' threads, `booking` | 254 | 247 |

**Within the noise, or not worth their cost.** Half of one cluster's sites ran each variant, on a busy machine. Two equal halves differed by up to 2%.

| Experiment | All threads, without and with |
|---|---|
| The executable's code copied to anonymous huge pages | 674, 681 |
| The leader reads a turn's uncached rows with one `MultiGet` (commits "Read a turn's uncached rows together" and its removal) | 445, 453; exchanged: 500, 493 |
| Point reads fill the block cache | 493, 490 |
| jemalloc never purges. After a load, purging had left only 39% of a leader's anonymous memory on huge pages | 535, 514 and 573, 557, but memory is never returned |
| `MADV_COLLAPSE` of the heap instead | 618, 612 |
| The deferred log callback alone, on an idle machine (kept) | 632, 624; exchanged: 630, 631. The leaders gain 1 to 3 us, so the 7 above are mostly not its own |
| Inline keys copied with `memmove()`, and ended serials as bits (kept) | 561, 556 |
| A branchless or a radix sort for flushes, in a microbenchmark | 0 to 30% of the sort, which is 4% of the mirrors' threads |

A follower that syncs on its replica thread would save perhaps 20 us. It was not built: one stalled disk under all nodes would then silence both followers, and depose the leader.
Link-time optimization was not repeated, after the two results above.

## Not tried

- A flat wire format. Protobuf and allocation are about 15% of what is left.
- Dividing a site's lock table among threads, which 100,000 commits/s would need.
- Waking the paced replica thread for events within the site only. It would halve the turns when clients answer at
  once, and save nothing when they arrive at random.
