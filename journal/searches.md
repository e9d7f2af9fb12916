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
