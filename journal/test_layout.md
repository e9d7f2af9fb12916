# Layout and scheduling of the cluster tests

## Problem

pytest took about 15 of CI's 36 minutes, by the design review's estimate. It ran 8 workers on 32 cores, each with one file at a time.
`tests/cluster` and `tests/regression` had a harness each, with two cluster classes, two fixtures, and two functions named
`wait_until()`: one raised an error at its timeout, and the other returned. 30 imports took helpers from other test files.

## One harness

A script converted the calls, and the names of the 2,226 collected cases were equal before and after. The harnesses differed in
their defaults, and a silent change of one could have kept a test from reproducing its bug. So the calls state the difference:

| Default | `tests/cluster` | `tests/regression` | Now |
|---|---|---|---|
| Topology | 3 sites of 3 nodes, 4 to 8 ms | 1 node, 10 ms | 1 node, 10 ms |
| Connection | TLS, and psycopg prepares repeated statements | Neither | Neither, unless `uses_driver_defaults` |
| Node of `connect(site)` | The leader | Node 1 | The leader. A traced run found 24 lines that relied on node 1 of a larger site, and they name it |
| Timeout of a wait | Raises | Returns | `wait_until()` raises, and `poll_until()` returns |
| Watchdog | None | 6 GB, 600 s | Both, but no timeout for a shared cluster |

## Where the time went

One run with 12 workers, beside other work (load 35 to 45 on 32 cores), took 558 s. Its tests took 5,242 s in all.
The 394 units of at least 3 s took 83% of that, and used 0.65 cores on average: most tests wait for timers.
The largest used 6 GiB, and the busiest 3.2 cores. The longest files took 263, 223 and 210 s, and the longest test 65 s.

These are schedules **computed** from that run's durations. No run with 24 workers on an idle machine was timed.

| Scheduler | 8 workers | 12 | 24 |
|---|---|---|---|
| One file at a time | 685 s | 471 s | 319 s |
| Single tests, longest first | | 437 s | 219 s |

So more workers give most of the gain, and the order gives the rest. The order also keeps a growing file from bounding the run.
A second run with 12 workers, at a load of 80 to 120, took 678 s, and no test failed because of the load.

## Options

- **Share a cluster among SQL-only cases: rejected.** The guess was that 323 starts of a one-node cluster were costly. A start takes 0.12 s
  (0.42 s for 9 nodes), so sharing could save 40 of 5,242 s, and would need a reset that is as good as a new cluster.
- **New servers for each case of `test_sql_statements.py`: tried and rejected.** Its shared servers made it one unit of 223 s. With new ones, the second run
  took 1,111 s for the file, five times as long, while the next two files took 1.2 and 1.4 times as long. `initdb` alone needs 0.7 s of CPU time. The file is split in two instead.
- **Stop a cluster by SIGKILL:** both harnesses already did. A graceful stop takes 2.3 s if the other nodes have lost a site.
- **Markers for costly tests: rejected.** Somebody must choose each marker and the size of each group, for each machine. `--write-costs` measures instead,
  and the limits follow the machine. An outdated `costs.tsv` loses no test, but it does not limit a new costly one.
- **Admit tests by the current free memory: not built.** A test allocates its memory long after it has started.
- **Schedule tests with a shared PostgreSQL server singly: rejected.** Which tests had used the server before would vary from run to run.

Tests that measure time have no group of their own. The limit on cores is meant to protect them, and none failed in the two loaded runs.

## What failed

- A pytest-xdist worker starts a test only when it has the next one, so a plain longest-first order queues long tests behind each other.
  The scheduler follows each long unit with the shortest one.
- The first scheduler charged one core for each unlisted test, also for those that only follow a long unit. With 24 workers, no unit above one core
  then fitted, and the computed run took 571 s. The run with 12 workers could not show that. `tests/test_scheduling.py` has the case.
- One history test failed with "a client process failed", without any message. See [its cause](bugs/forked-client-exit-status.md).
