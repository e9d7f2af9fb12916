# Pages of a copy go below the stream, and are shared

## Problem

With 8 sites, a leader scanned and compressed its rows 21 times, and served followers last. So [the benchmark](mirrored_slowdown.md) ran while 16 nodes still copied.
A page could not be reused, because it had to be newer than its request: the reader put it on top of its store, and repeated the writes since the request.

## Decision

A page goes *below* every logged write. A key that the stream has written since the copy began has that write on top. Any other key has one value throughout.
So a page may be as old as the start of the copy, nothing is repeated, and the order of pages and writes, on which [three bugs](bugs/bug-18-mirror-hides-rows.md) depended, no longer matters.
Two things remain: deletions must be remembered until the copy ends, and an erased range makes all earlier pages unusable.

The source keeps its pages for 10 s. A hit is faster than a scan, so readers that lag catch up with the first, and then all move together. The messages are unchanged: `min_index` only has a lower value.

| Option | Verdict |
|---|---|
| Direct ingestion with a filter for uncopied keys, as in 0.3.0 | It needs every write path to apply the filter, which is what failed |
| The site's leader passes its pages to its followers | It would save WAN bytes too, but only two thirds of the scans. Not built |
| Serving the middle of a kept page | It would have to be decompressed and compressed again. A fresh page ends at the start of the next kept one instead, so that readers whose boundaries differ meet again |

**Two mistakes.** The first version kept the repetition of writes, and loaded pages below them without remembering deletions. The real store happened to be right, by the order of its queue.
The simulation's store keeps only what the interface promises, and seed 33 showed a deleted row that came back. That is now the planted defect `mirror_stale_page`.

The second was the opposite. A copy erased its range first only if a scan found a row there. A table that was emptied, unmirrored, filled and mirrored again had only deletions in the store, and they hid the new pages.
Reading the code found it, before any release. The simulation had missed it because its store forgot every deletion outside a copy, which the real one only may. It now forgets at random, and a copy always erases its range.
