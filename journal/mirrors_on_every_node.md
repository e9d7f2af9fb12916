# Mirrors on every node

## Problem

Only a leader had mirrors, so a failover cut its site's rate to a third for minutes. Readers took the mirror's mutex and built an index
for each snapshot, so speculation could not leave the replica thread. A mirror's full disk or damaged file stopped its node.

Figures are single runs on 8-core virtual machines behind a user-space tunnel. One of them was 2.4 times as fast as the others.
Unless stated: 8 sites of 3 nodes, one machine a site, 4 million rows, `booking` at about 1,900/s a site.

## Views

| Option | Verdict |
|---|---|
| An index for each snapshot, as before | Each statement now takes a snapshot, so it would never pay off |
| A filter for each batch | A leader applies hundreds of entries between a statement's timestamp and now. Not built |
| The writer maintains an index | 16 of 24 nodes would pay for nothing. Built for active mirrors only, and removed: at 32 sites the one mirror thread was 72% busy, while gateway threads can be added. It was not timed alone |
| **An append-only list for each 100 ms, which readers index and share** | 6% of the gateway threads' time for indexing, and 1% for searching |

A pin used to sort up to 2 MiB before it could read a row that had changed since. The write buffer now links each row to the one that it replaced.

## Followers

| Option | Verdict |
|---|---|
| Followers take the leader's finished files | The least CPU time, since they would not compact. But a follower with clients needs the stream anyway, a new leader would replay about 12 s of 7 streams, and its files would then all differ. Not built, so the comparison that the design asks for is missing |
| One stream a site, relayed by the leader | A third of the WAN traffic, but followers would lose their streams in exactly the failover that needs them. Not built |
| **Each node subscribes, and says how urgent it is** | For a node without clients, the source merges 500 ms of transactions into plain rows, once for all such readers |

| Share of one core | Slow machine | Fast machine |
|---|---|---|
| Mirror thread of the leader | 17 to 23% | 7% |
| Mirror thread of a standby follower | 6 to 8% | 3% |
| Flushes of all 21 mirrors | 20 to 25% | 10% |
| Publisher | 6 to 9% | 2% |

So all mirrors cost 130 to 375 us a booking, and the two standby nodes nearly half of that. Those runs ended before the first compaction.
By estimate, compactions add 170 us at 4 million rows on the slow machines, and up to 750 us at 40 million. That is the largest open cost.

| Change | Effect |
|---|---|
| LZ4, and a cache of encoded bulk batches (not timed apart) | The leaders' mirrors were ready 8 s after a load instead of 27 s. The publisher fell from 75% to 20% of a core |
| Sorting without reading short keys, exact buffer sizes, and no row cache in unread stores (likewise) | Flushes from 36% to 25% on one machine, with a longer warm-up too |
| Pages of a copy go straight to the last level, and the stream skips uncopied keys | Before, compactions took 1.5 cores during a copy under load. None showed in a rebuild at 40 million rows |
| Intervals that grow with the site count; fewer acknowledgements; no new pin without commits | 32 idle mirrored sites on 8 machines use 3.6 cores, of which 2 without mirrors |

## What went wrong

| Finding | Found by | Fix |
|---|---|---|
| A page that bypasses the write buffers was hidden by an older deletion in them. The simulation's store cannot show that | Review, before it landed | Rows whose keys a buffer knows go through it too |
| A reserve of 8 GiB deleted leaders' mirrors from a disk with 25 GiB of quota | Loading 40 million rows | 1% of the disk, and standby mirrors yield first |
| After a failover during a bulk load, lagging readers rebuilt: only the old leader had kept its log | 32 sites: 73 rebuilds on one machine | Followers retain for the leader's live readers. The same load then had none |
| The planted defect `mirror_early_erasure` was not caught in 5 minutes | Its search | The simulation checks the durable checkpoint directly, and catches it by seed 14 |

Wrong guess: leaders moved during the load of 32 sites of 3 nodes, and 93 flush threads a machine looked guilty. Limiting them to two
a node, at a low priority, did not stop it. The tunnel was saturated, so heartbeats were late. That layout then reached only 16,000 to
27,000 bookings/s, with incomplete tables. The stream of a bulk load needs a rate limit, or the relay.
