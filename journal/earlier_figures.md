# Figures of earlier commits and releases

[Performance](../docs/performance.md) has the current figures. Unless stated, these are of 8 sites of 3 nodes, 80 to 120 ms apart, with 300 clients a site and the default settings.
Latency includes retries, and every run checked its stored data.

## `b024d6a3` against 0.3.1

One virtual machine with 32 AMD EPYC cores runs all 24 nodes, the WAN proxy and the clients:
`tools/benchmark --workload NAME --rate 12000 --warmup 10 --seconds 10`, with 400,000 rows a site. Commit `b024d6a3` and 0.3.1 (`ed55474`) ran alternately.
Each cell lists the runs in order. Latency includes the time behind schedule, and a rate above 12,000/s is a backlog from the warm-up.

| Workload | Version | Commits/s | p99, ms; target 450 | Server CPU per booking, µs | CPU target |
|---|---|---|---|---|---|
| `booking` | `b024d6a3` | 12,026, 12,002, 11,971 | 296, 335, 332 | 646, 958, 979 | 380, **missed** |
| | 0.3.1 | 12,023, 13,160, 13,484 | 292, 1,774, 1,706 | 918, 1,145, 1,177 | |
| `statements --mirrored` | `b024d6a3` | 10,166, 9,649, 10,225 | 3,530, 3,847, 3,378, **missed** | 1,892, 1,973, 1,958 | 950, **missed** |
| | 0.3.1 | 10,378, 6,670, 6,879 | 4,709, 8,916, 9,104 | 2,057, 3,682, 3,272 | |
| `service --mirrored` | `b024d6a3` | 6,369, 6,588, 7,083 | 8,713, 8,491, 7,569, **missed** | 2,982, 2,922, 2,794 | 1,350, **missed** |
| | 0.3.1, first run only | 7,078 | 9,776 | 3,262 | |
| `procedure --mirrored` | `b024d6a3` | 12,086, 11,968, 12,006 | 450, 425, 382 | 1,563, 1,608, 1,587 | 470, **missed** |
| | 0.3.1, first run only | 12,051 | 340 | 1,613 | |

The host was busy, so these runs do not establish the size of a gain. Its processors waited 76, 66 and 25 s for other tenants during the rounds of `b024d6a3`, and 3, 29 and 20 s during those of 0.3.1,
whose last two were half as long. On a quieter host, `booking` [took less CPU](../docs/survival.md#figures). With mirrors, all 24 nodes apply every write, and each statement runs twice, at the gateway and at its site.
On a quiet host, where they waited under 4 s, `statements --mirrored` at `24d2c061` committed 11,997 to 12,024/s in three runs, with a p99 of 314 to 333 ms, at 1,424 to 1,445 µs.

The idle cluster took 0.35 cores, or 0.63 with mirrors, at commit `0e8f62b1`.

## Separate machines

These figures are of 0.3.0 or earlier. Each node has an 8-core virtual machine, which also runs 100 `pgbench` clients with the scripts and checks of `tools/workload.py`.
A site's nodes are about 2 ms apart, traffic goes through tunnels, and processors differ by a factor of 2 to 3.
All tables are mirrored. A run measures 25 s after 6 s of warm-up.

| 40 million rows a site, commit `e3c885f` | Client style | Commits/s, each run | p50, ms | p99, ms | Target |
|---|---|---|---|---|---|
| `booking` | One batch | 14,618, 14,888, 15,313 | 134 to 140 | 444 to 463 | |
| `statements` | Statement by statement | 13,916, 13,029, 13,639 | 153 to 165 | 433 to 459 | 14,000, **missed** |
| The same, 12,000/s offered | | 12,019 | 148 | 375 | p99 450 ms |
| `service` | The same with lookups, a view and a savepoint | 13,133, 12,532, 13,214 | 163 to 173 | 420 to 437 | |
| `procedure` | One PL/pgSQL call | 13,219, 13,226, 13,533 | 157 to 162 | 440 to 459 | |

| 4 million rows a site, commit `b33820c` | Commits/s, each run | p99, ms | Target |
|---|---|---|---|
| `statements` | 12,784, 13,099, 13,204 | 457 to 473 | |
| The same, 12,000/s offered | 11,929 | 1,754, with the time behind schedule | |
| `statements` for 4 minutes | 13,669; every 10 s from 13,255 to 13,971 | 448 | |
| `service` | 11,768, 12,429, 12,802 | 435 to 460 | 12,500, **missed** |
| `procedure` | 12,606, 12,963, 13,339 | 443 to 473 | 12,500 |
| `service --skew 1` | 12,578 | 441 | 13,000, **missed** |
| `procedure --skew 1` | 12,954 | 464 | 14,000, **missed** |
| `orm` | 9,099, 9,333, 9,675 | 1,131 to 1,191 | 9,000 |
| `orm --pool-scale 10` | 13,619 | 552 | 14,000, **missed** |
| `upgrade` | 9,377 | 1,173 | 9,000 |
| `corridor`, 200 clients a site | 7,864 | 2,064; the slowest took 15 s | 9,500, **missed** |

A node uses about one core, so latency sets these rates. A booking of several statements takes 20 to 30 ms longer than a batch.

## Capacity

Without contention or mirrors, and with 1,500 clients a site, the separate machines committed 42,191, 50,056 and 37,243 one-batch
bookings/s on 0.3.0 or earlier. The target of 80,000 is **missed**. One thread of a site's leader owns the lock table and coordinates commits.
It is saturated, and the slowest leader holds back every site ([profile](replica_thread.md)).

## Measured only on earlier commits

Unless stated, `booking` on one machine at version 0.2.0, with 40 million rows a site.

| Measure | Result |
|---|---|
| 12,000/s offered for 30 minutes | p50 128 ms, p99 316 ms, p99.9 500 ms. The largest node settles at 700 to 816 MiB |
| No contention: `--skew 1 --pool-scale 1000` | 19,985 to 20,392/s |
| `--rtt-ms 160:240`, 400,000 rows a site | 8,563 to 8,617/s |
| Loading all sites at once | 65 to 67 s, and 23 GB on all 24 nodes |
| Separate machines under load: restart of a killed follower; rebuild of an empty node | 0.4 to 0.6 s; 20 to 26 s |
| 12,000/s offered beside [reports](../docs/snapshots.md#measured-figures) over all sites, 4 million rows a site, commit `e982477` | 11,966/s. p99 466 ms, against a target of 400. All 55 reports balanced |
