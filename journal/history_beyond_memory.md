# History beyond memory

Target: a site whose rows are ten times its memory still books at the peak, and long scans and compactions neither evict the bookings' rows nor stall their writes.

## Method

2 sites of 3 nodes with 4 million rows each and `storage.memory_mib=32`, on a machine that other work kept busy. `booking` is offered at 1,500/s a site, which is the peak's rate.
**The page cache was not limited by a cgroup.** Two models stood in for that:

- Another process drops the nodes' files from the page cache every 100 ms, with `posix_fadvise()`. The reads then go to a fast virtual disk.
- A preloaded library delays each small `pread()`, as a network disk would. It has no limit on concurrent reads, which a real disk has.

## Findings

With the first model the rate held, at 2,997/s with a p99 of 329 ms, and at 3,017/s with 327 ms beside repeated scans of a table. But the log writers **read** 2.8 MB/s.
A frame ended inside a page of a recycled segment, so the kernel read that page before it could change it, while a commit waited. Each write now ends at a page boundary.

With the second the rate collapsed. One run each:

| Workload; offered a second | Delay of a read | Before: commits/s; p99, ms | After |
|---|---|---|---|
| `booking`; 3,000 | 1 ms | 2,520; 2,037 | 2,984; 282 |
| `booking`; 3,000 | 2.5 ms | 901; 7,478 | 3,014; 347 |
| `procedure --mirrored`; 1,500 | 1 ms | 1,215; 3,289 | 1,517; 678 |
| `service --mirrored`; 1,500 | 1 ms | 361; 7,713 | 775; 5,954 |

Without the delay, the busy machine could not run `statements --mirrored` at 3,000/s either. So two runs were repeated on a separate 32-core machine, with a delay of 1 ms:

| Workload; offered a second | Before: commits/s; p99, ms; µs a booking | After |
|---|---|---|
| `booking` on 8 sites; 12,000 | 11,871; 369; 975 | 11,991; 315; 1,150 |
| `statements --mirrored` on 4 sites; 6,000 | 3,476; 10,247 | 3,999; 6,278 |

There `booking` had just kept its rate, and the overlap costs 18% more CPU time in wake-ups. **Bookings of single statements still miss the peak on a slow disk,** for a cause that was not found.

The collapse had four causes, which were not timed apart:

| Cause | Change |
|---|---|
| A worker kept its slot during a read, so a pool had 8 reads in flight | It gives up the slot while reads are slow. That serves prefetches, operations and speculation alike |
| A prefetch read the rows of 16 parts one by one | Each part has its own while reads are slow |
| Reads counted as slow from 1,000 a second. A thread that waits over 1 ms for each never reaches that, so gateways went on blocking | The test is the time waited, and the share of reads that wait. The share excludes preempted threads |
| Only declared keys were prefetched. The row behind a unique index was read on the replica thread | An operation that meets an uncached row restarts on a worker while reads are slow |

Larger pools were the obvious alternative. They would also let more scans compete for the processors, and would wake more threads when reads are fast.

Wrong guess: the eviction of cached rows was expected to be the problem. With this workload's skew, even a full cache of 3 million rows serves only about half of the reads of 40 million.
So eviction raises the reads by a half, and their concurrency decides the rate. An operation on a worker now caches at most a quarter of a buffer, which stops a long index scan from emptying the cache.

A worker that started another thread also passed on its lowered priority, which that thread lowered again.

## What is left

- A flushed bulk layer empties the row cache, and a job's many small transactions displace it. Keeping it needs a cache that flushes update, below the layers.
- A range scan keeps its worker's slot while it waits for the disk.
- Compactions have no rate limit, and their effect on a real disk's reads and syncs was not measured.
