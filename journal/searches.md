# Searches

## Problem

The target has ten searches for each booking: 120,000 a second, up to 1 s stale, with a p99 of 50 ms. Nothing offered that load, so
`tools/benchmark --searches-per-booking` came first. Its search joins 20 slots with their wagons, sorts them and returns five.

The first guess was that such a search ran on the leader's workers. The profile showed that it already ran on the SQL thread, but that it still
depended on the leader in four ways:

| Dependence | Cause |
|---|---|
| A request for the timestamp | Only the leader knew the age of a timestamp of its own site |
| A second request, after the read | A stale result did not confirm the catalog |
| Admission | While the leader was overloaded, a search waited behind the bookings of its thread: 302 ms in a scripted case |
| The leader's workers | A current read of over 1 ms, or any while rows came from the disk, was sent from a follower to the leader |

## The timestamp

| Option | Verdict |
|---|---|
| Cache the leader's answers, for each set of sites | It would also serve blocks. But the leader knows only its own mirrors' progress, and the catalog would still need a position. Not built |
| Use the time at which a follower applied an entry | A follower that replays a backlog would take old rows for new. Rejected |
| Keep the request times of recent read positions | Chosen. A position is requested in the background every 40 ms, and has the leader's clock after that request |

The same position has the catalog version up to its timestamp. So a read at or below it needs only the catalog's lease, as a speculated statement does. The price is
the lease's assumption about clocks, now for stale reads too, and a state that can be 250 ms older.

On 40 machines, with lock waits that raised the p99 of commits to 1.9 s, every search of another site left its node: one slow prepare kept every allowed timestamp from being decided.
A search now takes the oldest allowed timestamp then, and leaves only if it meets such a prepare. The newest one would meet every prepare of a hot row. The mirror of an otherwise idle site has
one clock sample a second, so there some searches still leave. The 40 machines were not measured again.

Three planted defects were not caught within 1 to 5 minutes, and were dropped: a position that the node has not reached, a read above the position's timestamp, and a stale result
that renews the lease. The first two need a window of a few milliseconds. The third is probably harmless, because a position ages out in 250 ms, before a schema change is acknowledged without that node.

## Processor time

The profile is flat. The shares are of the SQL threads' time in `perf`, before each change. The changes were not timed one by one.

| Change | Share that it addresses |
|---|---|
| No requests to the leader | About 6% beside bookings, and the leader's replica thread |
| No search for conflicts if the view has no undecided prepare up to the timestamp, and no uncertain commit; none in an epoch whose commits are all later | 7% |
| A join below a sort starts with 256 left rows, and not with 1, 4 and 16 | Two of three hash tables |
| A snapshot keeps the RocksDB iterators of short scans | 7% of `range_read_10` |
| The groups of a lone partition are not merged | 8% of `group_by_100` |
| Statements share a reading of the thread's CPU time | 1.3% |

What remains of a stale join of 20 rows: the kernel 23%, the join's lookups 24%, RocksDB's scan 17%, and the session, protocol and gateway's plan most of the rest.
The gateway still sorts or groups the result of a single site again, on a fiber: 2% for this search, and 15% for `group_by_100`.

## Results

One idle machine with 32 cores, three alternating runs with and without all of these changes. The host was busy during the third run with them.

| Case | Before | After |
|---|---|---|
| 12,000 bookings/s and 120,000 searches/s offered to 24 nodes: bookings/s | 5,376, 3,995, 3,562 | 10,321, 10,034, 5,858 |
| The same: searches/s | 56,219, 56,130, 56,636 | 66,553, 64,565, 46,966 |
| `range_join_20_stale`, 1 client, queries/s | 1,700, 1,740, 1,590 | 4,210, 3,930, 3,760 |
| The same, 64 clients | 34,200, 32,200, 30,700 | 53,100, 53,900, 49,100 |
| The same, CPU µs | 189, 207, 218 | 128, 126, 139 |
| `jsonb_field_10000`, 8 clients, CPU ms | 30.3, 31.8, 29.9 | 15.2, 15.3, 16.7 |

The first case is `tools/benchmark --mirrored --rate 12000 --searches-per-booking 10 --search-all-nodes --warmup 6 --seconds 12`. It misses the target: the machine is saturated, and
the searches are seconds behind their schedule. At 128 µs they would need 15 cores, besides their clients and the bookings. They cost about twice that there. The suspects are cold
caches, and that each node orders the recent keys of all eight sites for its scans. That run was not profiled.

## jsonb

Each operator validated the whole document and decoded all its keys. A binary form with offsets would find a key in logarithmic time, but needs a second stored form,
a cluster version, and a conversion for each result. The stored text is already valid and normalized, so a cursor now only looks for the ends of members, eight bytes at a time within strings.
It compares keys as they are written, and stops at the match. Containment walks both objects once, because their keys have one order. The cost is still linear in the bytes before the key.

## Less work for each search

A search took 452,000 instructions in a real node, against 399,000 for a whole `statements` booking, and a booking has ten. So searches came first.
Of its time, 47% was the site's plan: 20 lookups, and each row encoded and decoded three times, for five rows of output.

| Change | Gain by itself |
|---|---|
| The site sorts the left rows first, and joins only those that can be among the first ([executor](../docs/executor.md#sorts-with-a-limit)) | With the next row, 452,000 to 287,000 instructions. Switched off alone: 56 against 47 µs |
| Integers, timestamps and message lengths are written with one append; small tables and sorters reserve their first capacity | Not measured alone |
| A stale query of one site is answered inside the call that commits it, without eleven coroutine frames and a timer | 63 to 47 µs, and 146 to 127 allocations |
| The site also computes the outputs, so the gateway needs no `Execution`, fiber or second sort (`BoundedQuery`) | 127 to 101 allocations. It was 11% of a real node's search in the profile, and was not timed alone |

Instructions are Callgrind's, for the SQL thread of a node without TLS. Times are medians of four runs of `gateway_benchmark search --sites 4 --clients 15` on a loaded machine, whose runs differ by up to 20%.

With the first three, on an idle machine with 32 cores, in three alternating runs of 6 s after 8 s of warm-up. The load is 12,000 `statements --mirrored` bookings and 120,000 searches a second, on all 24 nodes:

| | Before | After |
|---|---|---|
| Searches/s | 65,585, 66,923, 64,039 | 70,154, 73,145, 77,655 |
| Bookings/s | 1,249, 2,889, 2,955 | 3,065, 3,927, 4,159 |
| µs of the SQL threads for a search, if a booking takes 730 | 242, 217, 235 | 192, 184, 171 |

The host was busy in the first pair. **The target is still missed:** the nodes take 23 cores, and the clients and the proxy most of the rest. A search costs over three times as much there as in `gateway_benchmark`.
Each wakes one of 48 threads, which finds its caches cold.

- **A wrong assumption.** `BoundedQuery` first refused every scan with a statement index, and so never ran: any scan that a cursor could read has index 0. All tests passed. Only equal allocation counts with it on and off showed that, so a test now limits them.
- **Not built: ticks for searches.** They would share wake-ups, but add a millisecond on a node that has cores to spare, and a saturated thread batches by itself.
- **Not built: a cache of results.** Its hit rate would be that of the benchmark's skew.

**jsonb.** `JsonScanner` now classifies 64 bytes at a time. `jsonb_field_10000` went from 0.26 and 0.21 of PostgreSQL's rate to 0.41 and 0.32, with 1 and 8 clients (one run; the earlier figures are from another day).
RocksDB's iterator takes 2,400 instructions a row, and copying each document and its member most of the rest, so a stored form with offsets would not reach 0.5 either.

**Current reads** waited for their thread's previous position before it requested theirs, and then for the leader's previous confirmation. Now up to four requests overlap.
With 64 clients, one run each of no overlap and of unbounded overlap:

| Case | Queries/s | Ratio to PostgreSQL |
|---|---|---|
| `point_read` | 41,900 to 56,600 | 0.40 to 0.48 |
| `range_read_10` | 37,500 to 51,900 | 0.50 to 0.66 |
| `index_lookup_10` | 21,800 to 31,100 | 0.25 to 0.31 |
| `index_join_10` | 19,900 to 26,200 | 0.29 to 0.31 |

PostgreSQL's own rates were 6 to 20% higher in the second run, so the ratios show the gain better.
