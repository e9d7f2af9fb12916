# A profile-guided build

## Problem

All four workloads miss their CPU targets, and `service` and `procedure` had been optimized least. The aim was any gain that changes neither behaviour nor timing.

## Why `procedure` costs nearly twice `booking`

`procedure` is mirrored, and `booking` is not. Threads' time in µs a booking, from the last rotation below:

| Thread | `booking` | `procedure` | Cause of the difference |
|---|---|---|---|
| `sql` | 197 | 503 | The function uses its statements' results, so the gateway runs each statement on its copies before the site does. That is a third of the thread, and the interpreter a fifth |
| `replica` | 391 | 494 | `booking` reserves a counter without a program. Here each update also assigns a column, so it runs one. The leader also compares results, and publishes its changes |
| `mirror` | 0 | 144 | 21 further nodes apply each write |
| `log-writer` | 91 | 93 | |
| Others, with `publisher` | 40 | 54 | |

The causes are from `perf` call graphs of four sites on a loaded machine. No function outside the kernel has 1% of the samples. A gateway runs 354,000 instructions for a booking
(Callgrind, `gateway_benchmark`), which take it about 400 µs: it waits for caches. So `procedure` cannot reach 470 µs by local changes, when `booking` alone takes more.

These were found and left, because each changes how a read is cached or validated, for a gain within the noise:

| Work | Share of all CPU time, `procedure` |
|---|---|
| A gateway reads the table's version for each speculated operation | 1.8% |
| A gateway frees a transaction's cold objects | 1.4% |
| A mirror's point read decodes a whole block | 0.8% |

## Compiler and linker options

Whole runs differ by more than these gains, so **each build ran two sites of one cluster**, and the builds rotated through the sites in four runs.
8 sites of 3 nodes with 400,000 rows each, 8,000 bookings/s, on an idle 32-core EPYC machine. Each cell has the µs a booking of all threads over 5.5 s, by run.

| Build | `booking` | `service` | `procedure` | Mean gain | Kept |
|---|---|---|---|---|---|
| Default, with `-ffunction-sections` | 734, 688, 715, 719 | 2,142, 2,064, 1,950, 2,019 | 1,362, 1,354, 1,313, 1,288 | | |
| `-flto -fno-plt` | 737, 674, 711, 709 | 2,115, 2,023, 1,936, 1,979 | 1,335, 1,328, 1,300, 1,275 | 0.9, 1.5, 1.5% | No. The link takes 74 s instead of 1 |
| The 3,283 sampled functions linked next to each other, by thread | 730, 678, 712, 709 | 2,120, 2,042, 1,960, 1,979 | 1,338, 1,332, 1,299, 1,276 | 0.9, 0.9, 1.4% | No. It needs `lld`, and a list of symbols |
| `-fprofile-use -flto -fno-plt` | 664, 616, 644, 656 | 1,855, 1,811, 1,715, 1,744 | 1,216, 1,203, 1,183, 1,156 | 9.7, 12.8, 10.5% | As `make optimized` |

Wrong guesses: that the order of functions would give most of the profile's gain, through fewer TLB misses. And the [earlier 3%](cpu_per_booking.md#fewer-syncs-messages-and-cache-misses), from whole runs on other machines, had suggested that a profile was not worth trying.

## `make optimized`

It omits `-fno-plt`, trains on searches and `framework` too, and adds `-fprofile-partial-training`, so that untrained code is not optimized for size. Four sites ran each build, and then exchanged:

| Workload | Default | Optimized | Gain |
|---|---|---|---|
| `booking` | 741, 697 | 677, 641 | 8% |
| `service` | 2,115, 1,992 | 1,858, 1,723 | 13% |
| `procedure` | 1,422, 1,240 | 1,284, 1,116 | 10% |
| `wholesale` at 1,000/s, which is not in the training | 8,344, 8,821 | 7,360, 7,898 | 11% |

It is not the default. It compiles twice and starts clusters, which took 375 s on 32 cores beside another build. Its profile depends on timing, so no two builds are equal, and GCC 12 has miscompiled this project's coroutines before
(see `CMakeLists.txt`). One such build passed all of `tests/cluster`, in one run. The simulation does not cover it. A comparison on scans, `COPY` and `CREATE INDEX` did not finish within its timeout, so those are unmeasured.
Its run of the optimized build then hung, and the cause was not found.

## Connections

`tools/benchmark` includes opening its connections. On these machines the system's OpenSSL configuration prefers P-384, which OpenSSL 3.0 computes without specialized code: `libcrypto` took about 2.4 ms for each connection,
or about 30 µs of each booking in a run of 20 s. The node follows the system's policy, so that was left alone.

## Fewer gateway threads

[Filling one thread before the next](sql_thread.md#the-thread-by-cause) was again not built. Its 146 µs need a thread at 91% of its core, which raised the p99. `node.gateway_threads=1` gives the same to an operator who has measured the load.
