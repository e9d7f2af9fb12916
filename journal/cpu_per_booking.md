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

## Result

649 to 747 us at full size and 300 clients a site, and 1,049 us at a steady 12,000/s, where batches are smaller
and that machine was slower. The target is missed. In the second case the profile was: replica threads 54% (17
in the kernel, mostly waking other threads), gateways 18%, prefetch threads 14%, log writers 13%. Turns of 2 ms
with Raft batches of 4 ms would save about a fifth, and cost 5% of the throughput, which is the main figure.

Without contention the rate is 20,310/s against a target of 20,400. The 3 ms Raft batch, at the vote and again at
the commit, is most of the difference from the limit. A shorter one costs CPU, and was not measured on an idle machine.

## Growth

8 sites on separate machines, full size, no contention: 43,434 commits/s at 1,200 clients a site, and 39,655
at 2,400. The target was 50,000. The first leader's replica thread was 93% busy and its other threads idle; sites
ranged from 4,173 to 6,202/s with their machines' speed, and the slowest holds back the others.

Already off that thread: parsing, encoding of parts, uncached reads, log writes, flushes and scans. Still on it,
by share of a local profile at 4,500 bookings/s a site: system calls and wake-ups 22%, the transaction layer 14%,
protobuf 12%, the row cache 10%, the lock table 9%. No one of them closes the gap. The next step is to move the
peer sockets with TLS, and the application of log entries, to threads of their own.

## Not tried

- Sending the second follower larger, rarer batches would save a third of the syncs, and would make every
  commit wait for one particular disk.
- A flat wire format. Protobuf and allocation are about 15% of what is left.
