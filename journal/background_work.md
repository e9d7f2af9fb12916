# Background work beside bookings

**Problem.** An import raised the bookings' p99 4 to 10 times. Beside a rewrite or a load they kept 70% of their rate, against a target of 90%.
Unless stated, each figure is one run on an idle 32-core virtual machine.

## The import

Three mirrored sites on one core each, 600 bookings a second, 1.5 million rows over 32 connections. The import saturates the core of its gateway, mostly on threads that bookings need too, so no priority helps.
Two [earlier versions](admission_control.md#background-work) paused for about as long as they parsed. That was too short, because parsing is a small part of a row's cost, and they were measured on an overloaded machine.

| Share of the gateway's time for parsing | All | 1/4 | **1/8** | 1/16 |
|---|---|---|---|---|
| The bookings' p99, over that without an import | 10.4 | 1.3 | 1.1 | 1.6 |
| Seconds for the import | 7.8 | 9.3 | 12.3 | 17.9 |

A share of measured time follows the machine's speed, which a limit on rows would not. The oldest chunk goes first: with equal turns, all 32 would finish parsing together, and reach the leader as one burst. That order was not measured alone.

The estimate of the commit rate needed two samples, 1 s apart, so the first second of any job was not paced. The home leader now answers from the tuner's reports, which cover all sites.

## Bookings beside a job

Two sites of three nodes, 100 ms apart, with 1.5 million rows each. 128 threads of one Python process book about 1,100 times a second, with a median of 110 ms.
**The target of 90% is still missed.** The start and the switch of a rewrite each stop its table for about 0.45 s, which is a tenth of these runs. The rest is a median that is 20 to 40 ms longer.

| Rewrite | Rows a second at each site | Share of the bookings' rate |
|---|---|---|
| 16 chunks at once, then a pause | 138,000 | 70% |
| The same, with the data in memory instead of on a disk | 153,000 | 77% |
| **Chunks 3 µs a row apart** | 169,000; 164,000; in memory 164,000 | 72%; 69%; 71% |
| 2 µs apart | 177,000 | 72% |
| 64 chunks of 1,250 rows | 164,000 | 74% |
| Each chunk as a layer of the store, not hashed on the replica thread | 128,000 | 49%. Log records waited up to 1 s |
| 3 µs apart, with 4 million rows a site | 200,000 | 75% |

| Load | Rows a second | Share |
|---|---|---|
| Two chunks at once | 286,000 | 69% |
| Parsing for a quarter of the time | 280,000 | 71% |
| For an eighth | 147,000; 158,000 | 94%, against a slow baseline; 82% |

Only the last run also had the limit of two chunks at once, which was kept for slow machines.

**Wrong guesses:** the disk, and bursts of chunks. With the small chunks the replica thread was busy for 30% of the time, no turn of it exceeded 5 ms, and a small record took 2 ms to be applied. Yet the median rose by 24 ms.
So most of that delay was not found in the server's threads or its log. On another machine it was about 10 ms. The Python clients are the next suspect: repeat this with `pgbench`.

## A load without a key

Its worker returns to the gateway thread after each chunk, and waited there for turns of about 6 ms of parsing. A load now ends its turn after 64 KiB.
Two loads of 3 million rows each: 765,000 and 674,000 rows a second without that, and 845,000 and 720,000 with it. Four workers instead of two gained nothing.
Trimming and comparing without calls into Abseil, whose functions had 14% of the thread's samples, was not timed apart. At 8 million rows it is 849,000 against PostgreSQL's 963,000, so that target is missed too.
