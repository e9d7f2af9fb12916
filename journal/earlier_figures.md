# Figures of earlier commits and releases

[Performance](../docs/performance.md) has the current figures. Unless stated, these are of 8 sites of 3 nodes, 80 to 120 ms apart, with 300 clients a site and the default settings.
Latency includes retries, and every run checked its stored data.

## `2c7e3195` at 12,000 bookings/s

The [current method](../docs/performance.md#12000-bookingss-offered), on another machine of the same kind. The processors waited 24, 419 and 463 s for other tenants in the three rounds.
No later commit aimed at this path's speed, so the differences from the current figures are presumably the hosts'.

| Workload | Commits/s | p99, ms; target 450 | Server CPU per booking, µs | CPU target |
|---|---|---|---|---|
| `booking` | 11,995, 11,957, 12,033 | 294, 296, 348 | 686, 699, 845 | 380, **missed** |
| `statements --mirrored` | 12,037, 8,260, 12,730 | 336, 5,763, 1,214, **missed** in two runs | 1,423, 1,897, 1,410 | 950, **missed** |
| `service --mirrored` | 11,999, 5,659, 8,986 | 1,726, 7,985, 6,370, **missed** | 1,724, 2,479, 2,315 | 1,350, **missed** |
| `procedure --mirrored` | 11,974, 11,971, 12,001 | 325, 368, 340 | 1,211, 1,274, 1,274 | 470, **missed** |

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
| 0.3.1 or earlier, all tables mirrored, 12,000 bookings/s: cores | 3 to 3.5 on the node with the clients, and 0.3 on a follower without clients |
| Loading all sites at once | 65 to 67 s, and 23 GB on all 24 nodes |
| Separate machines under load: restart of a killed follower; rebuild of an empty node | 0.4 to 0.6 s; 20 to 26 s |
| 12,000/s offered beside [reports](#readers-beside-bookings) over all sites, 4 million rows a site, commit `e982477` | 11,966/s. p99 466 ms, against a target of 400. All 55 reports balanced |

## Faults

Both clusters have 8 sites of 3 nodes, 80 to 120 ms apart, with default settings. They run the `booking`
workload with 300 clients a site. The figures of this section are from version 0.2.0, except those of partial failures.

- **One machine:** `tools/measure_faults --repeats 2` on 32 cores, with 400,000 rows a site; 15,900 to
  16,600 bookings/s before each fault. The command exits 0 only if every target is met.
- **Separate machines:** 24 servers with 4 or 8 cores and 8 client machines, with 40 million rows a site;
  about 14,500 bookings/s. They are virtual, their speeds vary, and their clocks differ by up to 0.14 s.
  Node faults ran beside the [history checker's](../docs/guarantees.md#the-history-checker) clients.

| Longest time without a commit by a site's booking clients | Target | One machine | Separate machines |
|---|---|---|---|
| Its leader is killed | 1 s | 0.70, 0.87 s | 0.69, 0.74, 1.04 s (**a miss**) |
| Its leader is paused | 1 s | 0.57, 0.77 s | 0.60, 0.70, 0.81 s |
| Its leader loses power | 1 s | | 0.59, 0.61, 0.72 s |
| Its leader is stopped gracefully | 1 s | 0.19, 0.20 s | 0.32, 0.49, 0.51 s |
| A follower is paused or loses power, each follower in turn | | | 0.02 to 0.03 s |

The first commits after a failover are few. In 7 of the 9 leader failures on separate machines, a second
gap of 0.3 to 0.4 s followed them in 0.2.0. [Partial failures](#partial-failures) has the later figure. The site reached half of its rate 1.2 to 1.6 s after the failure, or after
5.4 and 6.3 s when two thirds of its clients were connected to the failed node. Every other site slows too,
because most bookings touch several. The cluster's rate was back within 10% of its earlier value after 2 s.
A new leader starts with cold caches, so with little memory for the page cache it can be slower for longer.

For an outage, one site is cut off or paused for 15 s. At the other sites, half of the clients book only
those sites, and give up after 3 tries. The others book all sites and retry without end. Both halves use
the same hot rows. On separate machines, the load and probes are those of `tools/measure_faults`, and each
range covers 4 outages; while the site was cut off, another site had only two nodes.

| Figure | Target | One machine: cut off | One machine: paused | Separate: cut off | Separate: paused |
|---|---|---|---|---|---|
| Until requests for the site are refused | | 2.1, 2.1 s | 2.2, 2.3 s | 2.2 s | 2.0 to 2.1 s |
| Duration of a refusal | | 2, 3 ms | 1, 1 ms | 12 to 37 ms | 28 to 45 ms |
| Until its unprepared lock elsewhere is free | 5 s | 2.6, 2.7 s | 2.6, 2.6 s | 2.2 s | 2.0 to 2.1 s |
| Rate of the limited bookings in the first 5 s | 90% | 96, 98% | 98, 98% | 94 to 103% | 97 to 99% |
| The same, from 5 to 15 s | 90% | 99, 103% | 102, 102% | 101 to 105% | 98 to 104% |
| Rows in doubt at the other sites | | 888, 939 | 957, 986 | 832 to 937 | 869 to 946 |
| After healing, until nothing is in doubt | 2 s | 0.5, 0.8 s | 0.4, 0.7 s | 1.0 to 1.4 s | 0.4 s |
| Until the whole rate is back at 90% | 10 s | 1, 1 s | 1, 1 s | 1 s | 1 s |
| Retries for each commit, 5 to 15 s after healing | | 0.01, 0.01 | 0.01, 0.02 | 0.02 to 0.03 | 0.02 to 0.03 |

In the first second of an outage, the limited bookings run at about 80% of their rate on separate machines:
they wait for locks of bookings that wait for the silent site.

### Partial failures

These [faults](../docs/partial_failures.md) ran once each on separate virtual machines: 4 sites of 3 servers with 3 cores, 80 to 120 ms apart, with
300 booking clients a site and 7,500 to 8,000 bookings/s. Rates are the cluster's, over 0.5 s.

| Fault | Target | Leadership moves after | 90% of the rate is back after |
|---|---|---|---|
| A leader loses its links to other sites | 4 s | 1.6 s | 2.0 s |
| The link between two leaders is cut | 4 s | 1.6 s, at one site | 2.0 s |
| A leader's disk does 100 operations a second | 6 s | 3.1 s | 4.0 s |
| The same, 10 a second | 6 s | 2.0 s | 3 s |
| A leader loses 10% of its packets | 6 s | 2.2 s | 3.0 s, but it then varies from 81 to 94% (**a miss**): a third of the site's clients still use that node |
| All disks of a site do 100 operations a second for 15 s | No move | None | |
| All links within a site lose 10% for 20 s | No move | None | |

| Figure | Target | Measured |
|---|---|---|
| A follower is killed or paused, until its client's lock is free (4 runs, without load) | 1 s | 0.69 to 0.80 s |
| A follower is cut off from its leader, until its clients are disconnected | 2 s | 1.4 to 1.5 s |
| A site is heard but cannot hear, until it is unreachable | As a silent site | 2.1 s |
| A leader is killed, paused or loses power (4 runs): its site's time without a commit, in buckets of 50 ms | 1 s | 0.45 to 0.55 s |
| The second gap, after the first commits | | 0.05 to 0.10 s |

`tests/unit/simulation/partial_failure_test.cc` covers each row in virtual time, except the last two.

## Mirrored tables

These figures are of 0.3.1 or earlier, whose mirrors were in RocksDB.

Bookings of 6 to 10 statements, sent one at a time, with all four tables mirrored. Each node has an 8-core virtual machine, and
sites are 80 to 120 ms apart. Each figure is one run, and the machines' speeds differ by a factor of two.

| 8 sites of 3 nodes and 40 million rows | Result |
|---|---|
| Without contention: clients on the leaders, or on all nodes | 18,100 or 29,800 bookings/s |
| A leader is killed at 12,000/s | Every site is back at its rate within 3 s |
| 16 nodes restart within 40 s at 12,000/s | 11,500/s, with a p99 of 1.0 to 5.3 s by site |
| A replaced node builds its 7 mirrors, 5.3 GiB | Under 3 minutes |
| `ALTER TABLE ... SET (mirrored = false)` at 12,000/s | Bookings pause for 0.8 to 2.1 s |

32 sites of one node and 4 million rows, 100 ms apart, committed 37,800/s. Every node applies every write, on one thread, which limits
a cluster to about 50,000 mirrored bookings a second on those machines.

## Readers beside bookings

These figures are of 0.3.1 or earlier.

8 sites of 3 nodes on one 32-core virtual machine, 80 to 120 ms apart. Each row is one run of
`tools/measure_reads --rows-per-site 4000000 --rate 12000 --warmup 5 --seconds 25 CASE`.

| Case | Reader | Bookings/s | Their p99 | Reader's result |
|---|---|---|---|---|
| `none` | | 11,962 | 289 ms | |
| `idle_analyst` | Sums a table and stays in its transaction | 11,974 | 282 ms | |
| `idle_hot_row` | The same after reading the hottest slot | 11,981 | 294 ms | |
| `cold_searches` | 12,000 searches/s of 20 random slots | 12,011 | 313 ms | None failed; mean 46 ms |
| `hot_searches` | The same around the hottest slots | 11,981 | 290 ms | None failed; mean 75 ms |
| `hot_search_blocks` | The same inside `BEGIN` | 12,019 | 301 ms | None failed; mean 108 ms |
| `cut_off` | Reads the other sites while one is cut off | | | 32 of 32 stale reads succeeded, and 16 of 32 current ones |

`reports` reconciles all sites in a `READ ONLY DEFERRABLE` transaction. Bookings beside it miss their p99 target of 400 ms:
see [above](#measured-only-on-earlier-commits).
`long_report` repeats one report in one transaction for the whole run, and has not been measured.

## Feeds and archives

These figures are of 0.3.1 or earlier. Through one `--url` that is 120 ms from the other 7 sites, a feed catches up at 29,000 bookings/s and an archive at 71,000, and the
initial scan prints 820,000 rows/s. That is one run on a busy 32-core virtual machine of
`tools/measure_log_readers --nodes-per-site 1 --rows-per-site 1000000 --rate 12000 --warmup 4 --seconds14`.

## Large work beside small updates

These figures are of 0.3.1 or earlier. `tools/measure_stalls` runs each kind of large work beside a client that updates one row every 5 ms. In one run, on a machine
whose processors and disk were overloaded by other work, nothing caused an election:

| Work | Longest update |
|---|---|
| 100,000 single-row updates in one transaction | 38 ms |
| 80,000 range reads in one transaction | 57 ms |
| An UPDATE of a million rows, at the home site or at another | 522 ms, 95 ms |
| 32 reads of 16 MB | 123 ms |
| 8 concurrent `COPY` statements | 795 ms |
| 8 concurrent inserts of 48 MB | 975 ms |

The long ones wait for a large log entry to be written.

## Client paths

Commit `e979f7f` against PostgreSQL 15, on a virtual machine with 32 AMD EPYC cores. [The manual](../docs/performance_paths.md) has the method.

The table has the median and the range of `tools/benchmark_paths --runs 3 --seconds 1`, while tests used a few other cores. Runs
this short include connection set-up, and Interlock's row cache is mostly cold.

- The number in a name counts rows. Reads use a table of a million rows, and prepared statements unless the
  name says otherwise. `literals` is the simple protocol.
- Bookings are home-only and without contention. `booking_literals` sends one statement at a time.
- `copy_from_300000_keyless` with 8 clients has no figure: on that commit, such COPYs could get 40P01, and the benchmark does not retry.
- `import` is `interlock import`, against `\copy` on PostgreSQL.
- CPU is per operation. It covers all three Interlock nodes, with any compaction that earlier cases left,
  and PostgreSQL's backends without its background processes.

| Case | Clients | Interlock, operations/s | PostgreSQL, operations/s | Ratio | Interlock CPU, µs | PostgreSQL CPU, µs |
|---|---|---|---|---|---|---|
| `point_read_unnamed` | 1 | 1,880 (1,700 to 2,110) | 4,960 (4,870 to 5,400) | 0.38 | 375 | 117 |
| `point_read_unnamed` | 64 | 36,600 (35,500 to 40,800) | 59,900 (57,800 to 60,500) | 0.61 | 87.4 | 179 |
| `point_read_literals` | 1 | 1,450 (1,430 to 1,530) | 4,880 (4,360 to 5,790) | 0.30 | 493 | 122 |
| `point_read_literals` | 64 | 41,800 (41,400 to 43,000) | 70,500 (63,500 to 80,700) | 0.59 | 83.8 | 135 |
| `range_read_100000` | 1 | 11.2 (10.4 to 12.6) | 15.8 (14.5 to 18.1) | 0.71 | 82,300 | 55,900 |
| `range_read_100000` | 8 | 67.3 (63 to 73.4) | 93.8 (92.4 to 93.8) | 0.72 | 81,200 | 64,200 |
| `first_10_from_key` | 1 | 1,470 (1,330 to 1,830) | 5,630 (5,000 to 6,030) | 0.26 | 500 | 91.7 |
| `first_10_from_key` | 64 | 33,700 (32,600 to 37,200) | 90,700 (85,100 to 91,300) | 0.37 | 107 | 105 |
| `index_range_10000` | 1 | 28.8 (27.6 to 29.2) | 33.1 (28.9 to 36.6) | 0.87 | 33,500 | 27,800 |
| `index_range_10000` | 8 | 128 (119 to 146) | 249 (229 to 267) | 0.51 | 39,300 | 27,600 |
| `group_by_1000000` | 1 | 8.36 (8.22 to 8.97) | 7.32 (7.21 to 8.59) | 1.14 | 599,000 | 365,000 |
| `group_by_1000000` | 8 | 45 (44.5 to 48.5) | 40.3 (39.8 to 45.5) | 1.12 | 581,000 | 286,000 |
| `insert` | 1 | 656 (645 to 849) | 2,120 (1,990 to 2,430) | 0.31 | 4,800 | 238 |
| `insert` | 64 | 23,100 (21,400 to 27,500) | 26,100 (24,200 to 27,400) | 0.88 | 181 | 267 |
| `insert_keyless` | 1 | 944 (731 to 1,010) | 2,360 (2,110 to 2,800) | 0.40 | 2,870 | 195 |
| `insert_keyless` | 64 | 16,200 (15,500 to 17,200) | 21,700 (19,300 to 22,900) | 0.75 | 320 | 300 |
| `booking_pipeline` | 1 | 554 (479 to 603) | 1,130 (961 to 1,470) | 0.49 | 1,540 | 527 |
| `booking_pipeline` | 64 | 5,190 (4,490 to 5,380) | 12,100 (11,400 to 12,800) | 0.43 | 417 | 886 |
| `booking_unnamed` | 1 | 557 (499 to 603) | 857 (764 to 1,010) | 0.65 | 1,620 | 789 |
| `booking_unnamed` | 64 | 5,060 (4,930 to 5,590) | 8,280 (7,790 to 8,660) | 0.61 | 371 | 1,400 |
| `booking_literals` | 1 | 117 (114 to 147) | 235 (232 to 302) | 0.50 | 6,500 | 2,740 |
| `booking_literals` | 64 | 1,560 (1,060 to 1,790) | 3,460 (3,410 to 4,260) | 0.45 | 1,290 | 2,280 |
| `copy_from_100` | 1 | 191 (181 to 192) | 750 (470 to 763) | 0.25 | 19,500 | 600 |
| `copy_from_100` | 8 | 805 (795 to 1,300) | 2,040 (1,690 to 2,830) | 0.39 | 4,030 | 1,050 |
| `copy_from_300000` | 1 | 1.2 (1.19 to 1.33) | 1.3 (1.19 to 1.35) | 0.92 | 3,310,000 | 640,000 |
| `copy_from_300000` | 8 | 4.6 (4.36 to 5.33) | 2.86 (2.44 to 2.97) | 1.61 | 1,971,250 | 1,275,000 |
| `copy_from_300000_keyless` | 1 | 1.03 (1.02 to 1.03) | 3.53 (3.34 to 3.64) | 0.29 | 5,210,000 | 220,000 |
| `copy_to_100` | 1 | 312 (310 to 348) | 1,220 (1,010 to 1,290) | 0.26 | 2,260 | 260 |
| `copy_to_100` | 8 | 2,800 (2,210 to 2,830) | 5,920 (5,210 to 6,290) | 0.47 | 1,250 | 254 |
| `copy_to_500000` | 1 | 1.96 (1.92 to 2.11) | 2.87 (2.56 to 3.03) | 0.68 | 495,000 | 290,000 |
| `copy_to_500000` | 8 | 14.6 (12.9 to 15) | 17.8 (16.4 to 19.1) | 0.82 | 430,000 | 291,000 |
| `create_index_1000` | 1 | 55.4 (54.9 to 58.9) | 120 (105 to 126) | 0.46 | 19,500 | 6,000 |
| `create_index_1000000` | 1 | 0.366 (0.344 to 0.412) | 1.37 (1.2 to 1.68) | 0.27 | 15,140,000 | 3,310,000 |
| `import_1000` | 1 | 11.5 (10.8 to 11.7) | 11.4 (11.1 to 13.4) | 1.00 | 530,000 | 30,000 |
| `import_2000000` | 1 | 0.42 (0.412 to 0.447) | 0.235 (0.228 to 0.261) | 1.79 | 19,170,000 | 4,090,000 |
| `connect` | 1 | 100 (97.4 to 101) | 57.4 (57.3 to 59.7) | 1.75 | 12,800 | 17,400 |
| `connect` | 8 | 151 (150 to 153) | 158 (155 to 158) | 0.96 | 2,440 | 14,700 |
| `connect_tls` | 1 | 52.7 (50.4 to 64.7) | 41.9 (40.6 to 51.7) | 1.26 | 7,270 | 17,800 |
| `connect_tls` | 8 | 138 (135 to 144) | 153 (139 to 159) | 0.91 | 7,200 | 17,500 |

## Round trips

These figures are of 0.3.1 or earlier. Mean latency through `pgbench`, on a local cluster with mirrored tables and sites 100 ms apart.

| Transaction | Round trips | Target |
|---|---|---|
| A function that reads a replicated tariff, checks credit, and picks a free wagon at another site with `SKIP LOCKED`. 20 clients, three runs of 6 s | 2.18 to 2.22 | 2.3 |
| TPC-C's New-Order alone, as a script of 45 statements. 10 clients on one remote warehouse, one run of 15 s | 3.8 | 3.5, **missed** |

New-Order queues for its district's next order number, which each transaction holds for two round trips.
