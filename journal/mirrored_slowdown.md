# Why `statements --mirrored` became slower in 0.3.1

Fixed in 0.4.0, by [another store](mirror_layouts.md) and [shared pages](shared_copy_pages.md), and by none of the options below.

## Problem

Three alternating runs of `tools/benchmark --workload statements --mirrored --rows-per-site 4000000 --warmup 8 --seconds 15`
on an idle 32-core machine (8 sites of 3 nodes):

| Version | Commits/s | Server CPU for each, us | Largest node, MiB |
|---|---|---|---|
| b6757cc | 7,363 to 8,171 | 3,331 to 3,932 | 790 |
| ed55474 (an earlier series) | 3,635 to 5,076 | 6,492 to 9,064 | |
| 0.4.0, which has no catalog check for each statement | 4,374 to 5,710 | 5,814 to 7,502 | 2,290 to 2,630 |

## Cause

The benchmark starts when the leaders' mirrors are ready. The 16 followers then have about a third of their rows, and they copy
for the whole run. So it times a copy under load, which ccc1418e made more expensive. That commit fixed three wrong results
([BUG-18](bugs/bug-18-mirror-hides-rows.md) to 20) by deleting `RowStore::load_rows()`, which ingested each page by itself into the last level,
and the filter that dropped writes to uncopied keys.

- **CPU: compactions of the followers' mirrors.** `LayerStack::flush_version()` now merges a page with the stream's writes, which are spread over
  the whole table. By the code, each flushed file therefore overlaps the previous one, and enters level 0. A copy without bookings caused no
  compaction. About 10 s after the bookings began, compactions took half of the 10 cores.
- **Memory: unflushed pages.** The peak is `VmHWM`, and the leaders reach it during their own copy, before the first booking. Each page is now a layer with a sorted index.
  Up to two write buffers of them wait for each source, in place of two pages. The history may keep more: it starts with the first ready table, and its pins last
  for `retention` (10 s), whereas `max_recent_bytes` counts only commits. That share is not established: in one interrupted run without pins during the copy, copying nodes still reached 841 MiB.

## Measurements

Single runs, with all 24 nodes and the clients on 10 cores of a shared machine, 4 million rows a site, `--rate 1000 --clients 48`. CPU time by thread
is from `/proc`, over 21 to 27 s of bookings. The first two runs began after the mirrors of nodes 2 and 3 of each site were deleted.
The second is 0.4.0 with `Database::load_rows()` put back, at most two pages in flight, and no filter. It has BUG-18 and 19 again, and is only a measurement.
b6757cc itself was not profiled. A build at low priority shared the cores with about the first 7 s of the first run's bookings.

| | 0.4.0, copying | Direct ingestion, copying | 0.4.0, copies complete |
|---|---|---|---|
| Compactions (`rocksdb:low`), cores | 3.0; 4.6 in the last 15 s | 0 | 0 |
| Scans of pages at the sources (`worker`), cores | 1.2 | 2.4 | 0 |
| `mirror-flush`, cores | 0.9 | 1.2 | 0 |
| Commits/s of 1,000 offered | 840 | 1,013 | not recorded |
| p50 and p99, ms | 1,072 and 4,695 | 193 and 655 | not recorded |
| Server CPU for each commit, us | 10,931 | 9,022 | about 7,000, with the proxy |
| Largest node, MiB | 1,324 | 430 | not comparable |
| Mean size of the mirrors of nodes 2 and 3 at the end, MiB of 535 | 333 | 420 | |

The third run reached its timeout before it printed its result. After a restart with followers' copies that were made under load, compactions took
289 s of CPU time before they ended. In a run from an empty cluster, the leaders grew from 450 to as much as 1,669 MiB during their copy, and had 320 to 400 MiB during the bookings.

## Wrong guesses

- *The catalog check explains all of it.* Removing it gave back only a part.
- *The memory leads to the slowdown.* Both come from one commit, but the peak is over before the bookings start, and is on the leaders. The compactions begin later.
- *Four sites show it.* There the followers had finished when the leaders had: no compaction, and 2,219 us a commit at 3,513 commits/s. Only the memory showed (1,178 MiB).
- *The new mirror format or its checks.* They cost one rebuild after an upgrade, and comparisons of sizes.
- BUG-18's measurement of its cost, with 1.5 million rows and one writer, showed none. [The first design](mirrors_on_every_node.md) had recorded these compactions, as the reason for `load_rows()`.

## Options

None is a safe change of a few lines, because each touches the ordering that BUG-18 to 20 depended on.

1. Keep pages in the layers, and drop writes to uncopied keys at the one point where every write enters the store, large commits included.
   Pages then overlap no file. They also need files of their own, apart from the writes to keys that are already copied.
2. Suspend a store's automatic compactions during its copy. This is simple, but only replaces several compactions by one, and slows reads of the ready tables.
3. For the memory: limit the unflushed pages to two again, and count pinned layers toward `max_recent_bytes`.

To time the steady state, the benchmark would have to wait for the followers' copies too. That would hide this cost, which a rebuild under load still has.
