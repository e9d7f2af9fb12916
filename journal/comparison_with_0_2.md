# Comparison with 0.2.0

## Problem

Snapshots, priorities, mirrors and the new executor were each measured against the commit before them. That does not
show their total cost on the `booking` path.

## Method

0.2.0 (`9cc0c6b`) and `e982477` ran alternately on an otherwise idle virtual machine with 32 AMD EPYC cores. Each run
started a new local cluster of 8 x 3 nodes with default settings, loaded 4 million rows a site, and ran the next two sections' phases on it.
Every phase passed the check of its stored data. No run was discarded. `e982477` precedes speculative statements.

## Closed loop: `booking`, 300 clients a site, 10 s of warm-up and 25 s

| Run | Version | Commits/s | p50, p99, p99.9, max, ms | Retries a commit | Server CPU, µs | Proxy CPU, µs | Peak node memory, MiB | Load, s |
|---|---|---|---|---|---|---|---|---|
| 1 | 0.2.0 | 16,454 | 126, 409, 629, 1,210 | 0.020 | 554 | 51 | 303 | 7.7 |
| 2 | `e982477` | 16,410 | 126, 426, 621, 1,170 | 0.019 | 581 | 53 | 626 | 8.6 |
| 3 | 0.2.0 | 16,516 | 126, 418, 633, 1,185 | 0.024 | 508 | 46 | 315 | 6.3 |
| 4 | `e982477` | 16,362 | 126, 403, 619, 1,016 | 0.011 | 571 | 52 | 679 | 6.9 |
| 5 | 0.2.0 | 16,601 | 126, 407, 626, 1,178 | 0.016 | 487 | 45 | 324 | 6.3 |
| 6 | `e982477` | 16,461 | 126, 408, 604, 1,078 | 0.016 | 575 | 53 | 659 | 6.8 |

The three pairs differ in CPU by 5, 12 and 18%, and the ranges do not overlap. [Versions alone](snapshots.md#where-versions-live)
had measured 0.6 to 5.4%. No profile was taken, so the rest is not attributed. The proxy's CPU rose by as much (medians 46 and
53 µs). That suggests more messages or bytes between sites, or a machine that was faster in runs 3 and 5; count the messages first.

## Reports beside 12,000 bookings/s, 5 s of warm-up and 30 s

| Run | Version | Commits/s | p50, p99, p99.9, max, ms | Retries a commit | Reports: balanced, failed, unbalanced | Longest report, s |
|---|---|---|---|---|---|---|
| 1 | 0.2.0 | 11,777 | 1,373, 2,761, 3,044, 3,513 | 0.410 | 0, 142, 0 | 0.9 |
| 2 | `e982477` | 11,921 | 151, 474, 671, 1,052 | 0.015 | 19, 0, 0 | 1.8 |
| 3 | 0.2.0 | 11,544 | 2,051, 3,209, 3,490, 4,208 | 0.300 | 1, 126, 0 | 1.3 |
| 4 | `e982477` | 11,973 | 152, 466, 659, 1,112 | 0.022 | 18, 0, 0 | 1.9 |
| 5 | 0.2.0 | 10,873 | 4,260, 6,405, 6,709, 7,395 | 0.379 | 0, 115, 0 | 2.1 |
| 6 | `e982477` | 11,966 | 148, 456, 643, 1,041 | 0.020 | 18, 0, 0 | 1.8 |

The p99 misses its target of 400 ms in all three runs. An earlier single run of `tools/measure_reads reports`, on another
machine and an older commit, gave 370 ms. Retries are as rare as without reports, yet the median rises by 25 ms, so the delay
is probably queueing for CPU and not for locks: each report scans 32 million rows on the cores that all 24 nodes share.
This was not tested. Separate machines would tell.

## `orm` and `sale`

0.2.0 against `1ae1631`, on another machine of the same kind, with a new cluster for each workload: 400,000 rows a site, no mirrors.
`orm` had 300 clients a site and was measured from 15 to 30 s, `sale` 200 and 60 to 80 s. The targets are defined from 60 to 120 s, so
these windows are short, and favour the slowest booking. Every run passed the check of its stored data. The host was busy: the last
column is the time that the virtual CPUs waited for it during both workloads. In the runs above it was 0.6 to 1.3 s.

| Run | Version | `orm`, commits/s | p50, p99, max, ms | Rate from 10 and from 20 s | `sale`, commits/s | p50, p99, max, ms | CPU wait, s |
|---|---|---|---|---|---|---|---|
| 1 | 0.2.0 | 2,550 | 865, 2,674, 7,007 | 2,535; 2,575 | 412 | 222, 67,161, 79,174 | 163 |
| 2 | `1ae1631` | 4,043 | 561, 1,488, 3,265 | 4,408; 3,858 | 5,224 | 231, 2,287, 8,685 | 138 |
| 3 | 0.2.0 | 2,507 | 881, 2,724, 5,523 | 2,491; 2,532 | 345 | 215, 71,200, 79,636 | 35 |
| 4 | `1ae1631` | 4,145 | 548, 1,459, 2,695 | 4,396; 4,034 | 4,933 | 241, 2,498, 10,330 | 161 |
| 5 | 0.2.0 | 2,493 | 890, 2,650, 6,588 | 2,498; 2,521 | 391 | 215, 71,103, 79,257 | 41 |
| 6 | `1ae1631` | 4,317 | 519, 1,367, 2,917 | 4,368; 4,292 | 5,306 | 227, 2,202, 8,667 | 125 |

`orm` is 2 to 12% slower in its third 10 s than in its second in all three runs, and 0.2.0 is not. The runs are too short to tell
decay from the host's noise; a run of 120 s on an idle host would.

## Not measured

A 10-minute `long_report`, idle readers and point reads against 0.2.0, and any run with 40 million rows a site.

An earlier single run of `tools/measure_reads reports` gave 11,993 bookings/s with a p99 of 370 ms, and 20 of 20 reports balanced.
The three runs here did not repeat that p99, so the manual states theirs.
