# Targets against measurements

## Problem

Many targets had been checked only in the simulation, or in runs of 25 s. They are defined on real processes: 8 x 3 nodes, 80 to 120 ms,
default settings, from 60 to 120 s, three runs. [The manual](../docs/performance.md) has the figures that describe the product.
This page has the targets, the misses, and the runs that the manual leaves out.

## Set-ups

All use `pgbench` with the scripts and checks of `tools/workload.py`. Traffic between virtual machines goes through user-space tunnels.
*Steal* is the time that a machine's cores waited for their host.

| Set-up | Machines | Clients | Steal in cores: mean; worst machine |
|---|---|---|---|
| A | 24 of 8 cores, 25 s after 6 s | On all nodes | Not recorded |
| B | One of 32 cores, 15 to 30 s | On the leaders | Low |
| C | One for each site: 3 or 4 cores, or 6 with mirrors. 400,000 rows | On the leaders | 0.1 to 0.8; 2.6 |
| D | 24 of 8 cores | On all nodes | 0.5 to 1.6; 5.7 |
| E | 24 of 5 cores: of 6 a site, the 3 with the least steal in a probe. 4 million rows, 20 s after 8 s | On all nodes | 0.6 to 0.9; 3.3 |
| F | One idle machine of 32 cores, from 60 to 120 s | On the leaders | Under 0.05 |
| G | 8 of 8 cores, one for each site. 4 million rows, 15 s after 5 to 12 s | On all nodes, or the leaders for capacity | 0.03 to 0.27; 1.4 |

**The hosts of C, D and E were oversubscribed.** Mirrored `statements` on `b6757cc` gave 9,900/s in D, and 12,172/s on 4-core machines at another
time. So their rates are lower bounds, and a miss by less than 20% there does not show whether the product meets its target.

## The newest commits

| Case | Target | Measured | Set-up | Verdict |
|---|---|---|---|---|
| `sale` | 5,000; slowest 12 s | 5,201, 5,348, 5,307; 14.9, 12.4, 18.4 s | F, `f8e1cb7` | Slowest missed: the most popular slots' [queue never drains](progress.md#real-processes) |
| `corridor` | 6,300; 6 s | 6,869, 6,833, 6,821; 4.0 s | The same | Met |
| `trains` | 2,700; 12 s | 2,998, 2,992, 3,009; 7.8 s | The same | Met |
| `orm` | 4,300; 5 s | 4,461, 4,441, 4,449; 3.0 s | The same | Met |
| `upgrade` | 4,300; 5 s | 4,430, 4,425, 4,403; 3.2 s | The same | Met |
| `contended` | 3,500; p99 1.4 s; 4 s | 3,576, 3,542, 3,518; 1.18 s; 2.5 s | The same | Met |
| `interactive` | 1,000; p99 5 s; 12 s | 1,088, 1,093, 1,090; 4.54 s; 9.2 s | The same | Met |
| `contended`, tuner on / off for 15 s | 1.67 times | 3,403 / 2,014 on a starved host; 3,633 / 2,074; 3,564 / 2,020 | F, `1cd5062` | Met: 1.69 to 1.76 |
| `booking` at 12,000/s beside reports, 4 million rows, 20 s | 11,800; p99 400 ms | 10,078 and 3.4 s on that host; 11,975 and 11,973, both 301 ms | F, `1cd5062` | Met |
| `booking` without contention | 80,000; p99 0.4 s | 58,545, 52,810, 57,362; 419, 453, 373 ms | G, `4164bcd` | Missed. Neither of the leader's threads is above 60%; the limit is not identified |
| Mirrored `statements` | 14,000 | 12,457, 12,580, 12,789, where `booking` gives 14,651 | The same | Missed |
| Mirrored `service` | 12,500; p99 0.6 s | 10,673, 10,574, 10,682; 501 ms | The same | Rate missed |
| Mirrored `procedure` | 12,500; p99 0.6 s | 12,854, 13,084, 13,019; 482 ms | The same | Met |
| Mirrored `corridor`, 25 s | 9,500 | 8,600; slowest 7.4 s | The same | Missed |
| `orm` at 4,000/s, with and without mirrors: p99; slowest | No worse with mirrors | 448 and 1,421 ms; 1.5 and 2.8 s | F for 25 s, `017a88a` | Met |
| `corridor` at 6,150/s, likewise | The same | 393 and 685 ms; 2.2 and 3.2 s | The same | Met |
| Tuner on / off over 10 minutes: `stamped`; mirrored `service`; mirrored `procedure` | 95% | 2,107 / 2,110; 1,209 / 1,207; 1,955 / 1,953 | `017a88a`: six clusters at once on one saturated machine, each with 8 nodes and 40 clients a site | Met at that size. The last minute was 5 to 57% above the second, with and without the tuner, so a small decay would not show |
| `booking` with and before changes of the topology, alternating | | 16,107, 16,214, 15,490; 15,797, 15,853, 16,305 | B, `017a88a` and `978261c` | No difference |
| Rolling restart at 12,000/s | p99 1 s | 17 s, but 3.9 s without a fault. At 6,000/s: 761 ms | G, `4164bcd` | Not shown |

The clients of these workloads wait for each answer, so their rate is 2,400 over the mean latency. The tunnels and the nodes' 2 to 3 ms cap one-batch `booking` at 14,200 to 14,900/s on
separate machines, and each further statement adds 1 to 2 ms, besides 10 ms for the first. That is the cause of the mirrored workloads' misses there.
On one machine the cause is [CPU time](router.md#one-machine).

## Commit `3a062c7`

`3a062c7`, mirrored, in E. Each listed rate is one run, in commits/s. No older commit ran on the same machines.

| Case | Target | Measured | Verdict |
|---|---|---|---|
| `booking`, as these machines' ceiling | | 14,156 | |
| `statements` | 14,000, at 40 million rows | 12,802, 12,206, 11,773; 11,792 from 60 to 120 s | Missed |
| The same at 12,000/s | p99 450 ms | 11,315; 7.1 s | Missed |
| `service` | 12,500; p99 0.6 s | 11,776, 11,018, 11,027; 527 to 557 ms | Rate missed |
| `procedure` | 12,500; p99 0.6 s | 13,248, 12,320, 12,255; 473 to 499 ms | Rate missed |
| `service --skew 1`; `procedure --skew 1` | 13,000; 14,000 | 12,179; 12,063 | Missed |
| `orm --pool-scale 10` | 14,000 | 11,710 | Missed |
| `orm`; `upgrade` | 9,000 | 8,516; 8,276 | Missed |
| `corridor`; `orm`. On the other 24 machines: 400,000 rows, clients on the leaders, 60 to 120 s | 9,500; 9,000 | 7,968, slowest 10.5 s; 6,566 | Missed |
| Back to 90% after a leader's power loss at 12,000/s | 3 s | A new leader within 0.6 s. 10,840 before; by second 7,975, 7,207, 10,189; 9,579 over the last 14 s | Missed: 88% |
| Rolling restart of 24 nodes in 50 s at 12,000/s | p99 1 s | 7,329; 26 s | Missed |

The later runs of each workload are slower than its first. Compactions began between them, and steal rose; the two were not separated.
A restarted node's clients moved to the next node and stayed there, so the rolling restart ended with all of a site's clients on one node.
The power loss killed the node without closing its connections, and it was not restarted.

## Every target, on earlier commits

Each listed rate is one run, in commits/s. The commit is `b6757cc` unless stated.

| Case | Target | Measured | Set-up | Verdict |
|---|---|---|---|---|
| `sale` | 5,000; slowest 12 s | 4,851, 4,860; 11.9, 13.8 s | C | Missed |
| `corridor` | 6,300; 6 s | 5,840; 3.0 s | C | Rate missed |
| `trains` | 2,700; 12 s | 2,670; 7.9 s | C | Rate missed |
| `orm` | 4,300; 5 s | 3,594, 3,455; 4.6, 4.8 s | C | Rate missed |
| `upgrade` | 4,300; 5 s | 3,680, 3,679; 3.3, 4.2 s | C | Rate missed |
| `contended` | 3,500; p99 1.4 s; 4 s | 3,101; 1.34 s; 2.2 s | C | Rate missed |
| `interactive` | 1,000; p99 5 s; 12 s | 935; 5.5 s; 11.9 s | C | Rate and p99 missed |
| Tenth minute / second | 95% | `sale` 99%, `trains` 103%, mirrored `corridor` 90% (101% with the tuner off) | C | `corridor` missed |
| Tuner on / off, 10 minutes each | 95% | Mirrored `corridor` 7,652 / 7,342 | C | Met |
| The same from 60 to 120 s | 95% | `sale` 4,860 / 4,913, `trains` 2,670 / 2,733, `corridor` 5,840 / 5,946 | C | Met |
| The same on `contended` | 1.67 times | 3,101 / 1,964 = 1.58 | C | Missed |
| Slowest booking in 10 minutes | 30 s | `trains` 10 s, `sale` 27 s, mirrored `corridor` 36 s (51 s with the tuner off) | C | `corridor` missed |
| `booking` at 12,000/s beside reports, 4 million rows | 11,800; p99 400 ms | 11,921, 11,973, 11,966; 456 to 474 ms | B, `e982477` | p99 missed |
| The same, 40 million rows, clients on the leaders | The same | 11,814; 8.4 s. 5 of 5 reports balanced, in up to 14 s | D | p99 missed |
| `stamped`, 4 million rows | 15,000; p99 0.5 s | 15,727, 16,016, 16,196; 423 ms | B, `e979f7f` | Met |
| `booking` against `e16a5e8` | 98% | Medians 16,118 / 16,327 | B, `e979f7f` | Met |
| Server CPU a booking: `booking`; mirrored `statements` | 450; 1,000 µs | 714 (`e16a5e8`: 620); 3,318 µs | B, `e979f7f` | Missed |
| `booking` without contention, 40 million rows | 80,000; p99 0.4 s | 34,554; 1.2 s, with 1,800 clients a site for 20 s. An earlier commit gave 42,191, 50,056 and 37,243 in A | D | Missed |
| **Mirrored from here on** | | | | |
| `statements`, 40 million rows | 14,000 | 13,916, 13,029, 13,639 | A, `e3c885f` | Missed |
| The same at 12,000/s | p99 450 ms | 375 ms. With 4 million rows on `b33820c`: 1,754 ms | A, `e3c885f` | Met |
| `service`, 4 million rows | 12,500; p99 0.6 s | 11,768, 12,429, 12,802; 435 to 460 ms | A, `b33820c` | Rate missed |
| `procedure` | 12,500; p99 0.6 s | 12,606, 12,963, 13,339; 443 to 473 ms | A, `b33820c` | Met |
| `service --skew 1` | 13,000 | 12,578 | A, `b33820c` | Missed |
| `procedure --skew 1` | 14,000 | 12,954 | A, `b33820c` | Missed |
| `orm --pool-scale 10` | 14,000 | 13,619 | A, `b33820c` | Missed |
| `orm`; `upgrade`, 4 million rows | 9,000 | 9,099, 9,333, 9,675; 9,377 | A, `b33820c` | Met |
| The same, 400,000 rows | 9,000 | 7,808; 7,102. Slowest 5.4; 8.5 s | C | Missed |
| `corridor` | 9,500 | 7,864 in A on `b33820c`; 8,182 in C, slowest 25 s | A, C | Missed |
| Tariff, credit and a free remote wagon in one function | 2.3 round trips | 2.18 to 2.22 | Local, earlier commit | Met |
| TPC-C New-Order from another site | 3.5 round trips | 3.8 | Local, earlier commit | Missed |
| A site is cut off for 15 s: other bookings' rate | 90% | 101%; 89% in the worst second | D, `ec3aefd` | Met |
| Back to 90% after a leader's power loss | 3 s | A new leader within 0.6 s; the rate was not recorded | D, `ec3aefd` | Not shown |
| Rolling restart at 12,000/s | p99 1 s | At 9,000/s, 24 nodes in 50 s: 7,764; p99 15 s. Without a fault: 8,772; 7 s | D, `ec3aefd` | Missed |
| One node rebuilds its mirrors at 12,000/s | 95%; 5 minutes | At 9,000/s: 8,827; its 5.5 GiB of files stopped growing after 110 s | D, `ec3aefd` | Met at the lower rate |
| Clients on all nodes / on the leaders, at 12,000/s | 97% | At 9,000/s for 15 s: 8,772 / 9,106 | D, `ec3aefd` | Missed |
| `statements` without contention, 40 million rows | 36,000; p99 0.5 s | 26,598; 0.97 s, with 900 clients a site for 20 s | D | Missed |
| 32 sites, one machine each | 36,000 | 37,800 on an [earlier commit](mirrors_on_every_node.md#single-runs-on-separate-machines) | | Not repeated |

Runs of 20 minutes, and most of 10 minutes, exist [only in the simulation](tuner_with_priority.md#checklist-of-the-tuners-targets).

## Causes

| Observation | Evidence |
|---|---|
| On `b6757cc`, a block's first statement costs as much as ten later ones | `pgbench -r` in D: 22 ms on leaders and 34 ms on followers, against 1 to 2 ms. Pipelined read positions gave 15 ms on both |
| On `b6757cc`, mirrored `corridor` starves a few bookings, and the tuner is not the cause | p99.9 is 10 s with the tuner and 16 s without, against 1.4 s without mirrors |
| One slow leader limits every site | In the `booking` capacity run, one leader had 4.1 cores of steal, and its site half the others' rate. Their replica threads were 68 to 81% busy at 34,554/s, so 80,000 is out of reach on such cores even without steal |
| Followers get their first mirrors late | At 40 million rows, the leaders' were ready after 122 s, and all 24 nodes' files stopped growing after 472 s |
| The p99 at an offered rate says little in D | It grew with the run's length, to 59 s in 220 s, at a p50 of 153 ms. The worst machine was then a follower with over 5 cores of steal; with clients on the leaders the p99 was 658 ms |

## What went wrong

- Steal was noticed only after the first runs. Check it before loading data. A 32-core machine with 60% steal was given up without a result.
- 24 machines of 4 cores with up to 2 cores of steal gave 9,795 for `statements`, 7,952 for `service` and 10,006 for `procedure`. Beside
  reports, all 17 balanced, they kept 10,276 of 12,000/s.
- The run with a site cut off failed its check of clients: on 4 machines that started two `pgbench` at once, exactly half the clients
  stopped with duplicate booking ids. The likely cause is the default seed, which is the time; use `--random-seed=rand`. Stored bookings and sums matched.
- The power loss run had not ended 37 s after its deadline, so its data was not checked. The likely cause is that the lost node's clients had no
  [TCP keepalive](../docs/partial_failures.md#clients).

## Older figures

`booking` on one machine at version 0.2.0, with 40 million rows a site unless stated.

| Measure | Result |
|---|---|
| 12,000/s offered for 30 minutes | p50 128 ms, p99 316 ms, p99.9 500 ms. The largest node settles at 700 to 816 MiB |
| No contention: `--skew 1 --pool-scale 1000` | 19,985 to 20,392/s |
| `--rtt-ms 160:240`, 400,000 rows a site | 8,563 to 8,617/s |
| Loading all sites at once | 65 to 67 s, and 23 GB on all 24 nodes |
| Separate machines under load: restart of a killed follower; rebuild of an empty node | 0.4 to 0.6 s; 20 to 26 s |
