# The whole target on separate machines

**The question that needs separate machines.** Does `standby` hold 12,000 statement-by-statement bookings/s and 120,000 searches/s on 8 sites of 40 million mirrored rows, while a leader loses power,
nodes restart, a column's type changes, a backup runs and a region is destroyed? One 32-core machine has neither the processors nor the disk for 32 such nodes, and cannot cut a node's power.

## Method

40 virtual machines in 8 regions, 80 to 120 ms apart and 2 ms within one: for each site three voters and a standby of 8 cores, and a client of 4 cores (8 in the region that took over). Default settings and TLS.
Traffic goes through tunnels that use about one core of a busy machine, and other tenants took up to 1.8 cores of some. Each site's `application_load` had 1,000 connections for bookings and 250 for searches,
spread over its voters. The code was that of cf7ce935 without the commits from 302314e4 to 82364a7c. **Each figure is one run.** Loading took 264 s, and building the mirrors 126 s.

## The target is missed

| Offered | Committed | Bookings' median, p99, by site | Searches |
|---|---|---|---|
| 12,000 bookings/s and 120,000 searches/s, 30 s | 11,075/s | 0.8 to 12 s, 2.4 to 14 s | 20,100/s; the rest timed out after 5 s |
| 8,000 and 120,000, in the quietest 100 s of the run below | 7,958/s | 310 ms, 730 ms over all sites | 111,800/s, median 6.8 ms, p99 5.1 s |

So the faults ran at 8,000/s, for 700 s and not 30 minutes.

| 15 s after | Bookings/s | p99, s |
|---|---|---|
| A leader loses power | 7,958 | 2.2 |
| Each of a site's three nodes restarts | 7,980 to 8,049 | 2.1 to 3.6 |
| `ALTER COLUMN TYPE` starts on the hottest table, of 32 million rows. It took 152 s | 7,287 | 5.6 |
| A region is destroyed, during that change and a backup. Its standby led 3.2 s later | 2,900; then 6,262 and 8,945 | 21, then 31 and 40, with the backlog |
| The site fails back, 3 minutes after its empty nodes started. That took 4 s | 6,964, without that site's clients | 1.1 |

**Nothing was lost.** Of 5,505,550 offered bookings, all 5,494,815 that were acknowledged are stored, none of the 10,622 that failed is, and the sums match. Those failures, and 113 unknown outcomes, were all at the destroyed region's own client.
No search returned a wrong row. The type change and the backup of 6.9 GB both succeeded across the loss.

## What it shows

1. **Lock time is the limit.** At 12,000/s a quarter to a third of all commits ended in a lock timeout on the 3,000 wagons of a site, against 5% at 8,000/s. No thread was full. [standby.md](standby.md) has the cause and the next step.
2. **A booking's first remote statement waited 100 ms for its mirror.** That has since been removed, and not measured at this size again.
3. **One slow prepare sent every remote search to its site,** because a stale read chose a timestamp below all undecided prepares. A pool of 250 connections then served 2,500/s. That too [has since changed](searches.md).
4. **A restart rebuilds mirrors.** The source keeps 64 MiB of log, and under `standby` its log also has the other sites' entries. After a stop of all nodes for 20 s, half of the mirrors were copied again, for about 2 minutes.
5. **A bulk load outruns the standby,** which needed four snapshots during the load. Its site was unprotected meanwhile.
6. In the last minute one site fell 18 s behind. That was not traced.

## What went wrong in measuring

The first runs had whole sites stall for 20 s. The client did: each of libpq's logins takes its thread 10 ms or more, so a thousand at once all passed the client's own connection timeout, again and again.

## The second run

**The question.** With [provisional commits](provisional_commits.md), one machine commits 14,150 batches/s under `standby`, but statements and searches saturate its processors, and so does [a takeover at load](takeover_under_load.md).
Is lock time still the limit at 12,000 statement-by-statement bookings/s when processors are not, and are the other sites back at 90% within 15 s of a region's loss?

Commit 2c7e3195 ran on 40 machines as above, but seven standbys had 4 cores. **Each figure is one run.** Other tenants took under 0.1 cores of most machines when each was tested alone for 3 s,
but 21 to 36% of the time of seven voters under the full load. Loading took 324 s, with every site protected whenever it was asked, and building the mirrors 158 s.

| Offered | Bookings/s | Bookings' median, p99 | Searches |
|---|---|---|---|
| 12,000 bookings/s alone, 34 s | 12,010 | 210 ms, 530 ms; by site, a p99 of 490 to 560 ms | |
| With 30,000 searches/s, the seven sites that were not destroyed later, 40 s | 10,470 of 10,500 | 230 to 280 ms, 0.8 to 1.1 s | All; p99 45 to 58 ms |
| With 120,000 searches/s, 40 s | By site, 1,230 to 1,525 of 1,500 | 0.5 to 18 s, 2.4 to 23 s | By site, 7,500 to 15,000 of 15,000. The rest timed out |

The faults ran at 12,000 bookings/s and 30,000 searches/s, for 400 s. There was no backup and no failback. The figures are of the seven other sites, which were offered 10,500/s.

| 15 s after | Bookings/s | p99, s |
|---|---|---|
| A leader loses power | 10,410 | 3.0 |
| Another leader restarts | 10,658 | 3.1 |
| `ALTER COLUMN TYPE` starts on the hottest table. It took 146 s | 7,951 | 8.9 |
| A region is cut off and loses power, 41 s after that change. Its standby led 3 s later | 11,229, with the backlog. Under half of the offered rate for 3 of the first 4 s, and above it from the fifth | 47, from the backlog |
| That region's nodes start empty | 10,281 | 0.9 |

**Nothing was lost.** All 5,740,273 stored bookings of the three runs match their clients' records, and so do the sums. The 142,580 bookings that failed under faults, and 203 unknown outcomes, were all at the destroyed region's own client, which knew no standby.

1. **Lock time is no longer the limit.** Without searches, 1% of the attempts ended in a lock timeout, against a quarter to a third in the first run. COMMIT took 182 ms on average, and the first statement 11 ms, for its read position.
2. **Searches delay bookings.** They share the gateway threads, and the leader's machine. At 120,000/s no thread had over 70% of a core, but the worst sites were those whose machines lost the most time to other tenants. Nothing yet gives a booking's statement precedence over a search.
3. **The type change is now the worst event.** The slowest bookings fell up to 55 s behind, which took 90 s after its end to clear. It caused 52,000 lock timeouts on the table's definition, and thousands of deadlocks within one site on a table that the errors
   call "unknown", probably the shadow table. Neither was traced. They are the first leads for the [job's cost to bookings](background_work.md).
4. **The takeover itself is quick,** once no job runs beside it.
5. `interlock_table_sizes` estimated 17.7 million rows for 40 million.

## Why searches delay bookings

**The question that needs separate machines.** In a profile of two local sites with 40 million rows each, a search takes about 130 µs, so 15,000 a second need two of a site's 24 cores. That cannot explain the second run.
What saturates when each node has its own cores and a real network? Three sites at the target's load for each site are the smallest cluster with `standby`.

Fifteen machines ran three sites of 40 million mirrored rows, 80 to 120 ms apart, with 1,500 bookings/s each. Voters had 8 cores. **Each row is one run,** and gives the range over the sites.

| Searches/s for each site | Bookings' p99, ms | Searches' p99, ms | A voter's `sql` threads, cores |
|---|---|---|---|
| 15,000, for 35 s | 480 to 530 | 12 to 33 | 1.2 to 1.9 |
| 35,000, for 35 s | 490 to 500 | 11 to 46 | 1.9 to 2.7 |
| 15,000, in the 30 s after every page cache was dropped | 540 to 730 | 24 to 170 | 0.9 to 2.0, and up to 2.4 for workers |
| 15,000, while one leader was stopped for 60 ms in every 140 | 550 to 770 | 10 to 82 | |

Every offered booking and search finished in each. **So the searches' own cost does not delay bookings,** at more than twice the target's rate. A further search takes about 110 µs. The profile is flat: apart from `memcmp`, with 7%, no function of the server has 2%.
The largest parts of the search's plan are the mirror's blocks (16%), RocksDB's seek (12%), and the seeks in the unflushed writes of both stores (8% each). None was changed.
A cold page cache does delay bookings, because their statements then share the workers with the searches.

The rehearsal of a region's loss on those machines found that [an empty standby served clients](bugs/empty_standby_served_clients.md).

## The third run

**The question.** Three sites hold the target's load for each site. Do eight, for 30 minutes and with every fault? Each node then has seven mirrors and not two, and each leader logs eight sites' entries.

Commit b33f753b ran on 40 machines as in the second run, with 1,000 connections for bookings and 250 for searches at each site. Loading and mirroring took 395 s, and each voter read its files into the page cache before the load. **Each figure is one run.**
In the first ten minutes other tenants took 3 to 20% of each voter's time, and up to 65% for 5 s. They took 34% of the time of site 1's client. Replacing four slow machines did not help, because other machines were slow next.

12,000 bookings/s and 120,000 searches/s were offered for 30 minutes. While region 2 was gone, its bookings and a third of its searches came from the next region, to the site's one standby of 8 cores.
A booking that has not started within 60 s fails, and so does a search after 5 s. Latencies omit those, so a p99 near either timeout means that some failed.

| Period | Bookings/s | Their median and p99, s | Searches/s | Their median and p99, ms |
|---|---|---|---|---|
| The first 10 minutes, without the warm-up and the 15 s after each fault | 11,992 | 0.25, 3.8. By site, a p99 of 0.83 to 5.6 | 118,383 | 4.6, 5,100. By site, a p99 of 32 to 5,100 |
| The best of those minutes | 11,993 | 0.23, 0.80 | 119,947 | 3.8, 27 |
| 405 s of `ALTER COLUMN TYPE` on the hottest table, of 240 million rows | 11,771 | 2.6, 50 | 118,131 | 7.7, 5,100 |
| 78 s of that and a backup | 10,501 | 11, 60 | 118,755 | 7.3, 2,300 |
| 394 s without region 2, beside the type change and mostly the backup | 6,713, of which site 2 had 72 | 61, 64 | 94,374 | 12, 5,100 |
| 278 s after the failback, beside the type change | 12,491, with the backlog | 49, 62 | 113,166 | 9.2, 5,100 |
| All 30 minutes | 10,674 | 1.4, 63 | 111,525 | 6.8, 5,100 |

| 15 s after | Bookings/s | Their p99, s | Searches/s |
|---|---|---|---|
| A leader loses power | 11,998 | 2.2 | 115,615 |
| One voter of every site restarts, three times | 11,984 to 12,011 | 2.6 to 3.0 | 120,030 to 120,472 |
| Every standby restarts | 12,011 | 0.89 | 120,019 |
| The type change starts. It took 1,198 s | 7,901 | 11 | 111,837 |
| The backup starts. It took 338 s for 11 GB, and began again after the region's loss | 10,539 | 50 | 120,107 |
| Region 2 is cut off and loses power. Its standby accepted clients after 3.5 s | 4,984 | 62 | 48,097 |
| Its nodes start empty, 58 s later | 3,351 | 66 | 13,151 |
| The site fails back, which took 6 s | 8,359 | 63 | 100,547 |

The script had left the mirrors of the empty nodes on a volume that was too small. Those nodes deleted some, and were restarted with more space before the failback. The type change then waited at 99% for over 5 minutes, while mirrors were copied.

### The region's loss alone

The same cluster then lost region 2 again, at the same load but with no job or backup. The other sites were offered 10,500 bookings/s, and some were behind before the loss.

| Period | The other sites' bookings/s | Their median and p99, s | Site 2's bookings/s, of 1,500 |
|---|---|---|---|
| 45 s before | 10,135 | 0.34, 12 | |
| 15 s after. The standby accepted clients after 3.1 s | 8,399 | 2.9, 21 | 196. The first of 1,250 new connections committed in the tenth second |
| The next 345 s, in which the empty nodes caught up | 10,549 | 0.31, 24 | 1,310, with a median of 42 s |
| 15 s after the failback, which took 4 s | 9,950 | 0.62, 21 | 803 |

**Nothing was lost, and no search returned a wrong row.** In the 30 minutes, 19,563,353 of 21,576,770 bookings were acknowledged, 2,012,744 failed, and 673 had an unknown outcome. In the second loss, 5,669,961 were acknowledged, 84,897 failed and 311 were unknown.
Every acknowledged one is stored, no failed one is, and the sums over all 29,720,734 stored bookings match. The type change and the backup succeeded across the loss. The backup was not restored.

### Capacity without contention

`pgbench` ran `tools/workload.py --skew 1 --pool-scale 1000 --print-script` on every voter, with `standby` and mirrors. Each row is 20 s of one run. The count of stored bookings equals that of the acknowledged ones.

| Style | Connections | Bookings/s | Target |
|---|---|---|---|
| Statement by statement | 8,400 | 29,900 | 60,000, missed |
| The same | 15,600 | 29,700 | |
| One batch | 15,600 | 36,500 | 100,000, missed |

The leaders' replica threads were the busiest, with 72 to 87% of a core. In the last two rows, site 1 committed under 750/s while other tenants took half of its leader's machine.
The first row had 9,600 connections at its start. Three `pgbench` processes ended with duplicate keys in their first transactions, evidently because they had a sibling's seed, which is the time. Pass `--random-seed=rand`.

### What it shows

1. **The rates hold without a job, and the latencies do not.** Site 1, whose client lost the most time, had the worst p99. About one booking in ten had a lock timeout on a wagon, against one in 80 on the three quieter sites.
   The likely cause is that one slow gateway or client holds wagons that every site needs. No run on undisturbed machines separates that from the cost of eight sites.
2. **A type change at this load is paced too little.** It yields enough to take 20 minutes, and the slowest site still fell 50 s behind. RocksDB's compactions took about a core of most voters in one sample.
3. **One standby does not carry three voters' clients.** It starts with a cold page cache, and other tenants took 20 to 60% of its machine during the first loss. Beside the type change and the backup it committed 72 bookings/s.
   Its overload then held the other sites at about 60% of their rate, probably because their connections waited for it.
4. **Searches have little slack.** A pool of 250 connections serves 15,000/s only below a mean of 17 ms, so any episode in which searches leave their node fills it. Those episodes were not traced.
