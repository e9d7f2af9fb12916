# A rewrite under load

**Problem.** On [40 machines](whole_target.md#the-second-run), `ALTER COLUMN TYPE` on the hottest table put bookings 55 s behind. It caused 52,000 lock timeouts on the table's definition, and thousands of deadlocks on a table named "unknown".

**Method.** Four sites of one voter and a standby, 80 to 120 ms apart, on an idle 32-core machine. `tools/workload.py --mirrored` loads 10 million rows a site. Each site's `application_load` offers 1,400 bookings/s on 1,000 connections.
After 8 s, `ALTER TABLE wagons ALTER serial_number TYPE varchar(40) USING serial_number || 'x'` rewrites a million rows a site. The two versions ran alternately.

| Each of three runs | 56acc27a | With the changes below |
|---|---|---|
| Errors that name "unknown" | 1,795; 1,741; 1,459 | 0 |
| Seconds after the switch in which a mirror was not ready | 3; 3; 3 | 0 |
| Seconds with a p99 above 1 s, from the switch on | 9; 6; 6 | 3; 2; 2 |
| Their highest p99, s | 3.6; 3.2; 3.1 | 2.0; 1.6; 1.7 |
| The highest p99 after the start, s | 2.3; 2.1; 1.4 | 1.9; 1.9; 1.8 |
| Timeouts on the definition | 11,900; 12,700; 10,800 | 10,900; 9,500; 10,800 |

The changes were not timed apart. The first row is due to the lock order, and the next three presumably to the mirrors.

## The mirrors were lost at the switch

The new rows have a new key space, which the mirrors only then began to copy. Meanwhile each remote statement on the table took its own round trip, with the booking's locks held. The copy's duration grows with the table and the number of sites.

| Option | Result |
|---|---|
| Mirror the shadow table from the start | Not built. One thread of each node would apply every site's chunks, over a million rows a second at 8 sites, and a lag of 200 ms ends speculation |
| Mirror it after the passes, with a new version of the table | Not built. It would stop the table a third time |
| **The same, with the old version** | No statement waits. The change feed skips that write |

The job asks only leaders whether their mirrors are ready. Followers copy at the same time, and may finish a little later.

## Chunks locked the copies first

A site takes declared locks in key order, and key spaces were random. If the shadow table's was the lower one, a chunk locked its copies and waited for a row, whose writer then needed the copy.
The shadow table's key spaces now follow the table's. That also orders the locks that a run finds by itself, as after an index lookup, which a special order for chunks would not have done.

A reservation had a second cycle. Its update locked only the existence of the row and of the copy, and then queued for the reservation behind a chunk, which needed the copy.
A chunk now locks its rows as `FOR UPDATE` does, and such an update reads that row lock from the start. An exclusive lock would have blocked readers too.

## The pauses remain

**The timeouts on the definition were a symptom.** The start and the switch need the table at every site. Some booking always holds it at one site and waits behind the change at another, so the change waits for that
[timeout of 400 ms](../docs/contention.md#priority), and then needs two round trips. Each connection times out once or twice meanwhile, and would have failed anyway, because its plan is outdated.
That stops the table for about 1 s, and the retries then arrive together. A shorter timeout could save 0.3 s of it, and was not tried.

In two runs with the changes, the sites had about 2,000 lock timeouts a second on rows for 20 s or more after the start, at the full rate and a p99 of 0.7 s. In one that outlasted the job, so the learned timeouts are the suspect. It was not traced.

## The estimate of rows

`interlock_table_sizes` divided the compressed bytes of the files by the uncompressed size of a row. It now scales them by the ratio that RocksDB records for those files.
For 7,500,000 rows it gave 3,241,544, and now 7,499,903. The planner and a job's progress use the same estimate.
