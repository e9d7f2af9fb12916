# Batching in the event loops

[Ticks](#ticks) have replaced the pacing that the first sections describe.

## Problem

The CPU budget is 250 us per booking over all replicas. On the test machine a thread wake-up costs 10
to 40 us and a log sync 50 to 125 us, and a booking causes about ten messages. Handling each message
by itself cannot fit.

## Design

A loop runs in turns and writes at the end of each. Under load it also sleeps between turns, so that
events accumulate without waking it.

Pacing must not slow a client that waits only for its own site. Three triggers were considered, and
only the third was built:

- A high event rate. One closed-loop client with point reads has a high rate too, and would drop from
  thousands of requests a second to under 1,000.
- Several events per paced turn. Eight such clients pass that test, and are then limited by the pace.
- A high rate of events that tolerate delay: messages from other sites at the replica, and requests
  at least 20 ms apart on one connection at a gateway.

## Measurements

`tools/benchmark --clients 300 --set tuner.mode=off`, 8 sites of 3 nodes on an otherwise idle 32-core
EPYC VM, 10 s after 4 s of warm-up, three alternating runs. The Raft interval is fixed here.

| Turn interval, us | Raft interval, us | Commits/s | CPU per booking, us |
|---|---|---|---|
| 0 | 1,000 | 15,437, 15,513, 15,710 | 991, 1,005, 990 |
| 500 | 1,000 | 15,285, 14,983, 14,912 | 963, 934, 922 |
| 1,000 | 1,000 | 14,633, 14,885, 14,827 | 883, 834, 825 |
| 500 | 3,000 | 15,178, 15,463, 15,582 | 762, 729, 676 |
| 1,000 | 3,000 | 14,798, 15,358, 15,335 | 758, 648, 674 |
| 2,000 | 4,000 | 14,710, 14,725, 14,751 | 623, 608, 589 |

The guess that turn pacing would be the large gain was wrong: by itself 500 us saves 6%. The Raft
interval matters more, because each batch costs three syncs and wakes six threads. In a profile, the
socket and epoll calls of the replica and gateway threads were about 12% of all CPU, and most of the
rest was spread over Protocol Buffers, allocation and the transaction layer.

A fixed Raft interval also capped one client's home reads, which wait for a leadership confirmation.
On a loaded machine, one client made 825 to 886 reads a second at 1,000 us, 2,558 to 3,009 at 250 us,
and 1,963 to 4,617 at 0. So the Raft interval now follows the same trigger: 100 us, or 3 ms under
cross-site load. Measured again on a later commit, 9 s after 3 s:

| Turn interval, us | Raft interval, us | Commits/s | CPU per booking, us |
|---|---|---|---|
| 500 | 1,000 (before) | 13,461, 13,164, 13,902 | 969, 971, 950 |
| 0 | 3,000 | 14,079, 14,688, 14,809 | 786, 753, 769 |
| 500 | 100 or 3,000 (chosen) | 14,406, 14,857, 14,787 | 732, 705, 695 |
| 1,000 | 100 or 3,000 | 14,063, 14,681, 14,934 | 723, 672, 631 |

500 us was chosen over 1,000 because throughput is the main figure, and p50 was 1 to 2 ms lower.
These intervals alone do not reach the budget.

## TLS

`net::Stream` drives OpenSSL through memory buffers instead of `asio::ssl::stream`, which issues a
write for each 16 KiB record and does not suit a connection that switches to TLS with bytes already
read. The two were not timed against each other.

## Ticks

**Problem.** Pacing engaged only above 1,000 cross-site events a second, so below that each message had its own wake-up, log entry and sync: 24 nodes took 4.5 cores for 2,000 bookings/s.
Once engaged, it delayed every hop of the thread, also [those within a site](where_the_time_goes.md). A profile at low load had 30% of all samples in the kernel's sleep and wake-up paths.

**Design.** See `docs/node.md`. An event is classified by its source, not by a rate.

| Question | Options | Choice |
|---|---|---|
| How does a message wait without waking its thread? | Sleep between turns; a second Asio context; an epoll set of its own | An epoll set, nested in the main one except between ticks. A sleep delays everything, and Asio does not expose its descriptor. Asio 1.81 also repeats `recv()` after a short read |
| When is that set read? | Only at the tick; or in every turn | Every turn. It costs one `epoll_wait()`, no further `recv()`, and releases locks earlier |
| When are messages sent? | At the tick; or when its entry is applied | When it is applied. Otherwise each vote and decision would wait almost a whole tick |
| Which records wait? | Those of a turn that a tick started; or by their kind | By kind. A commit that releases locks lets waiters prepare, which would cause a second sync in most ticks |
| The interval | Fixed; by the nearest site; by the mean round trip | A twentieth of the mean, up to 4 ms. A fixed one would double a round trip of 6 ms. One near pair would turn batching off for all. That pair now pays the others' interval under load |
| Clients' sockets | On ticks after a cross-site transaction; or at once | At once. The next statement may be local |

**On an idle 32-core EPYC machine,** 8 sites of 3 nodes, 400,000 rows a site, three alternating runs of 530959c1 and c34fa3f5. Cores of all nodes over 5 s.

| | Before | After |
|---|---|---|
| Idle, no tables: cores | 0.46, 0.47, 0.40 | 0.36, 0.34, 0.31 |
| `booking`, 300 clients a site: cores | 10.65, 10.30, 9.68 | 9.05, 8.29, 8.63 |
| Commits/s | 15,429, 16,317, 16,361 | 15,831, 16,159, 15,988 |
| So µs a booking | 690, 631, 592 | 572, 513, 540 |
| p50; p99, ms | 127, 127, 126; 820, 723, 593 | 131, 131, 131; 670, 393, 472 |
| `booking`, 12,000/s offered (13,300 to 13,800/s while it caught up): cores | 10.36, 9.87, 9.40 | 9.03, 7.79, 8.03 |
| `statements --mirrored`, 6,000/s offered (6,600 to 6,800/s): cores | 16.51, 17.08, 16.55 | 14.44, 14.57, 14.68 |
| Of these, the leaders' mirror threads | 1.49, 1.50, 1.45 | 1.05, 1.04, 1.05 |

That is about 90 µs of a saturated `booking`, for 4 ms more at the median, and about 300 µs of a `statements` booking at half the target rate. The warm-up of 4 s was too short for an offered rate:
both versions were still behind schedule, with a p99 above 1 s, so those rows say nothing about latency.

**Each change by itself,** on a busy machine: simultaneous clusters of 3 sites, 750 `booking`/s, two runs.

| | µs a booking | Wake-ups a second and site | p50, ms |
|---|---|---|---|
| Pacing, on Asio | 1,764, 2,255 | 6,073, 5,924 | 129, 128 |
| Plain epoll, one `recv()` a request, no ticks (`node.batch_interval_us=0`) | 1,706, 2,285 | 5,803, 6,319 | 129, 127 |
| Ticks | 1,150, 1,536 | 3,888, 3,913 | 131, 132 |
| Ticks, one gateway thread instead of two | 1,134, 1,403 | 3,854, 3,804 | 130, 132 |

Wrong guess: fewer system calls for each turn would show. They do not; a wake-up and the cold caches after it cost far more.
Putting periodic timers on multiples of their intervals took an idle site from 628 to 457 wake-ups a second. Part of that needs nodes with one clock, as on one machine. Its CPU time was not measured apart.

With 6 ms added to each sync, as a model of distant followers, 1,500/s had a p50 of 159 ms with ticks and 166 without, in one run on the busy machine. With 2 ms both clusters were starved of CPU.
**Nodes that really are 2 ms apart were not measured.**

**Tried or estimated, and not kept.**

| Idea | Result |
|---|---|
| `O_DIRECT` with `RWF_DSYNC` for the log | 127 and 173 µs of CPU for 8 KiB, against 137 and 133 with `fdatasync()`, each with 25 µs for the benchmark's sleep. The thread sleeps 2.7 times either way |
| A follower syncs on its replica thread | Not built. It saves two of five wake-ups, but a slow disk would stop its heartbeats and its gateways |
| A client whose requests almost all need other sites is read on ticks, just before the leader's | Built in 86bab272, and removed in c034a1cd. With `booking` at 1,500/s a site, the gateways woke 1,070 times a second instead of 1,465, and took 151 µs a booking against 150 |
| Fill one gateway thread before the next | Not built. Its bound is the last row above, and 1.5% of all CPU for 900 `statements`/s (one run). The earlier 18% was measured with a catalog check for each batch. A connection cannot change its thread, and its load is unknown when it is accepted |
| The kernel's TLS | This kernel has no such module |
| GnuTLS 3.7 for records | A request of 120 bytes and a reply of 60, over 300 sessions: 1.9 µs, against 3.5 to 5.9 with OpenSSL 3.0. With cold caches, 8 to 10 against 13 to 17. That is 20 to 60 µs of a `statements` booking, for a second TLS library |
| `SSL_set_read_ahead()` | Within the noise of the same benchmark |

**What remains.** The two syncs of a tick take 0.8 cores at any load, 65 µs a booking at 12,000/s; only a longer interval lowers that.

**An idle cluster** of 24 nodes should take under 0.3 cores, and **misses that**. On a 32-core machine whose host was busy, 3b7881a1 took 0.39, 0.42 and 0.40, and 0e8f62b1 took 0.35, 0.37 and 0.34.
Half of the gain is from threads without connections, which no longer run the network's timers, and the rest presumably from the cheaper TLS records. With mirrors it went from 0.88 to 0.63, in one run each: a leader without demand now gets an idle
source's empty batches every 100 ms instead of 20. A longer interval would count as lag, so the first transaction after each pause could not speculate.
What remains is about 500 messages a second at each site, and 300 more with mirrors. Their intervals set the times in which failures are detected, and were not changed.
