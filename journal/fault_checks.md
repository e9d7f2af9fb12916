# Checking the promises with real processes

The checker was written from the promises and the manual, by a model that wrote none of the server.

## The workload

**Registers or lists.** With registers the order of writes must be inferred, and the search is
exponential. With lists of unique elements, one final read gives that order, and the check is a
topological sort. A missing row is an empty list, so a phantom is an ordinary read-write edge from a
scan. Lists would grow without bound, so the active groups move each second; a tenth of the
transactions revisit older ones, to read what was written before an outage.

**Reservations** commute, so lists cannot exercise them. Each sale also appends to a ledger at another
site. That makes a sale with an unknown outcome observable, and lets an audit compare a stock with its
ledger. Stocks only fall, so a refusal is false unless the sales that began before it explain it.

**One clock.** Stale reads need real-time order, so one machine records all history clients, and only
the booking load is spread over the sites.

**Who is excused.** Inferring node failures from closed connections would excuse a server that crashed
by itself. The injector records each fault and its nodes instead.

About 45% of the history's transactions abort, mostly on lock timeouts. That was left as it is: a fifth
of them have returned rows by then, which is what the check of aborted readers needs.

## What the checks found

| Finding | Found by | Cause and fix |
|---|---|---|
| **Missing rows.** A node led its site and answered that a table did not exist. | Truncating RocksDB's `MANIFEST` | RocksDB treats that as a torn write, and opens an older state. The checkpoint file now holds RocksDB's sequence number, and a lower one is corruption. |
| **Wrong status.** `pg_xact_status` said "in progress" after the commit was acknowledged, twice in 7,000 answers. | The first recorded history | A follower applies the record and answers its client before a leader with a slower disk has applied it. The leader now answers after applying it. |
| **Unknown outcomes in a rolling restart** | The history during graceful stops | 57P01 was sent right behind the previous answer, where libpq takes it for a notice. The next batch saw only a closed connection. 57P01 is now that batch's answer. |
| **In doubt after a graceful stop** | A commit that waited for a lock | The leader handed over with the transaction still prepared elsewhere, and its client lost the connection. It is now canceled or aborted first. |
| **No warning before forced recovery** | Reading the promise | The loss was logged only afterwards. A blocked node now logs the missing nodes and the end of its log. |
| Raw bytes in an error message | Damaging `identity` | It was reported as another node's directory. It is now reported as corrupt. |
| **Resolution took 1.3 to 2.1 s** after a 15 s pause | Separate machines | The kernel accepts connections for a paused process. On resuming, it ran a TLS handshake for every abandoned attempt, and peers reconnected up to 1.3 s late. It now closes those unread, and participants inquire as soon as a site is reachable: 0.5 to 0.8 s. The two changes were measured only together. |

**A fix that failed.** An ingested file takes no sequence number unless it overlaps others. Holding a
RocksDB snapshot during the ingestion forces one, but a unit test then saw the ingested file vanish,
apparently compacted at once. That would write every bulk load twice. A tombstone for the empty key,
written only when the number did not rise, replaced it.

## Found and not fixed

- **Cold rows.** With 40 million rows a site, on machines that kept about 480 MB of page cache, the rate
  fell from 12,000/s to between 5,000 and 8,000/s as other nodes took over, and stayed there. Each leader
  read 10 MB/s from disk on its replica thread. With 400,000 rows in use it stayed at 12,500/s.
  The [repeated check](#the-repeated-check) no longer saw this, with prefetching but also more memory.
- **Any failover slows every site.** The cluster's rate halves for two seconds, because closed-loop
  clients pile up on the one site.
- **Until a site is declared unreachable**, 2 s after it falls silent, bookings that wait for it hold
  locks at the other sites. Bookings limited to those run at a fifth to a third of their rate meanwhile.

## Histories

| Cluster | Faults | Transactions: committed, aborted, unknown | Bookings | Anomalies |
|---|---|---|---|---|
| One machine, 3 sites | 11 | 4,331, 4,707, 30 | 32,996 | 2 `wrong_status` |
| Separate machines, 40 million rows a site | 11 | 24,613, 19,838, 41 | 1,503,148 | 0 |
| Separate machines, 400,000 rows in use | 11 | 28,660, 21,870, 39 | 2,380,195 | 0 |
| One machine, 8 sites | 20 | 21,708, 20,960, 111 | 1,464,177 | 0 |

Two of the simulation's defects were planted in the real server, on 3 sites. `uncertain_reservation`
gave 7 `oversold` stocks in 12 s. `release_at_vote` went unnoticed in 12 s, and gave a `partial_read`
and a cycle in 70 s with twice the clients. So the short run in CI can miss a narrow race.

The first version of `tools/measure_faults` listed the nodes before each probe, which added over a
second to its figures on a loaded machine.

## Review of the Raft test disk

After two seeds timed out, the test disk of `tests/unit/raft` gained group commit. The contract allows
it, and the timeouts were the old disk's fault. But the tests were **not as strict as before**: fewer
writes are unsynced at a crash, and the extra random draw gave each seed a different schedule.

| Planted defect | Failing seeds of 500, before | With group commit |
|---|---|---|
| An entry counts as durable before its sync | 65 | 46 |
| The leader counts its own unsynced entries | 4 | 0 |
| A recovering node votes | 13 | 19 |
| Figure 8 | 0 | 0 |

The scripted cases catch all four with either disk. Group commit now applies only to the final liveness
check. The faults run on the old disk, and the same seeds fail as before.

A third reader compared the result with the original disk (0e7c51b), by reading only. While faults are
injected it is identical: one operation a step, no extra random draw, and the same seeds, probabilities
and timeouts. So every safety check is as strict as the original. The final liveness check has no
crashes, and is weaker in one respect: a backlog drains faster, so its 20 s timeout no longer bounds
recovery on a disk that syncs one write at a time. `LogStore` excludes such a disk.

## The repeated check

A model that wrote neither the server nor the checker repeated the check on a47730e, with default
settings and 300 booking clients a site. Every test and anomaly that `docs/guarantees.md` names exists.
The NULL of `pg_xact_status()` for old ids had a test, but was missing from that page.

| Cluster | Faults | Transactions: committed, aborted, unknown | Bookings | Anomalies |
|---|---|---|---|---|
| Separate machines, 40 million rows a site | 11 | 29,280, 21,219, 50 | 2,579,506 | 1 `non_retryable_error` |
| The same, with the load generator corrected | 11 | 29,568, 21,251, 44 | 2,635,315 | 0 |
| One machine, 8 sites, 400,000 rows a site, with empty and old disks | 20 | 22,681, 20,011, 102 | 1,523,213 | 0 |

The faults on separate machines were a leader that was killed, paused, isolated or stopped; a site that
was paused or cut off, in both directions and in one; a cut between two sites; and power loss of a
leader, a site and all 24 servers. The slowest answer from a node without a fault took 3.6 s.

**The anomaly was the load generator's.** Before any fault, all 100 clients of one pgbench got 23505 on
`bookings_pkey`. pgbench seeds its generator with the time in microseconds, and a site's three processes
start together. On those machines, 681 of 2,400 such triples shared a seed, and so would draw the same
booking ids. The first run's seeds were not logged, but its counts fit: at another site, two processes
that both got 23505 went on at the rates of about 99 clients and of 1. They now use `--random-seed=rand`.

**It exposed a gap in the checker**, which reported one of those three processes. It excused any error of
a pgbench whose node had a fault during the process's life, and saw only the first error. It now sees
every distinct error, and excuses only those of a node failure. It reports all three in the first history.

**Work during an outage** is not judged by the checker, so it was counted from both histories. From 3 s
into each of the four site outages, 63 to 67% of the transactions limited to reachable sites committed,
against 61% without a fault. None that needed the site committed. A site that was cut off committed
109 of 119 local transactions. The booking load needs every site and retries without end, so it stops.

**The rate after failovers** stayed between 12,000 and 15,000/s, against 14,000 to 15,000/s before the
first. These servers had 16 or 32 GiB, so the runs do not separate prefetching from the page cache.

**One miss.** A paused leader's site committed nothing for 1.01 s, against a target of 1 s, although its
successor was elected after 0.5 s. The other run had a gap of 0.71 s, followed at once by one of 0.33 s.
The cause of the second half was not investigated.

## ThreadSanitizer

The server was built with `clang++-19 -fsanitize=thread -O1`, and ran 175 cluster tests: bookings, node and
site faults, backups, imports, sessions, connections and costly statements. One failed, by reaching the 25 s
deadline in a deliberately endless match.

There were 85 reports. Both accesses of each are calls from RocksDB to `memcmp`, `delete`, `close` and the
like. Debian's RocksDB is not instrumented, so the tool cannot see its reference counts or the guards of its
static variables. No report has an access in the server's own code. A misuse of RocksDB's API could hide among them.

## The check of 0.2.0

A model that wrote neither the server nor the checker repeated the check on 1edea64, with default settings.
It took the promises from the design, the README, the changelog and `docs/guarantees.md`. Every test that
the last of these names exists. No run was repeated.

| Cluster | Faults | Transactions: committed, aborted, unknown | Bookings | Anomalies |
|---|---|---|---|---|
| One machine, 8 sites | 25 | 30,683, 28,003, 102 | 2,088,335 | 0 |
| 3 sites, rolling upgrade from 19adfda, with graceful restarts only | 21 | 7,193, 9,193, 0 | 396,210 | 0 |
| The same, with kills, pauses, partitions and empty disks while versions mix | 23 | 8,220, 12,694, 26 | 389,043 | 0 |
| 3 sites, beside `LIMIT` scans and schema changes | 15 | 6,168, 10,328, 18 | 128,868 | 0 |
| Separate machines, 40 million rows a site | 17 | 38,865, 28,163, 53 | 3,708,428 | 4 `non_retryable_error`; 0 on one clock |
| The same: 8 failovers, 3 restarts and 3 rebuilds | 14 | 31,605, 21,530, 13 | 3,458,925 | 1 `non_retryable_error`; 0 on one clock |

The first run on separate machines had the previous check's 11 faults, and 6 for the deferred follower:
each follower of one site was paused and lost power, and a leader lost power together with its site's second
node, and at another site with the third. Those pairs were stopped with SIGSTOP first, so that they failed
at the same instant. The slowest answer from a node without a fault took 8.0 s.

**The five anomalies were the fault injector's.** It took each fault's start time from the failing node's
clock. Four connections closed 25 ms before the recorded start of a SIGKILL, and one got 57P01 42 ms before that of
a SIGTERM. `SELECT now()` showed those two nodes 90 and 114 ms ahead of the recorder, drifting by 1.5 ms a
minute. Both ends of every fault record were shifted by its node's measured offset, and the same histories
then had no anomaly. The checker is unchanged, and no excused interval became longer.

**The upgrade** replaced one node at a time. With one new node a site, and again with two, leaders were
restarted or failed, so that both versions led each site and commits crossed versions. With graceful restarts only, no
outcome was unknown, and the only errors were retryable aborts, sold-out stocks and the stopping node's 57P01.

**`LIMIT` locks and additive schema changes** are outside the checker's workload, so a temporary client
covered them. Each transaction read the end of a chain with `ORDER BY ... LIMIT`, in either direction and by
primary key or index, and inserted a successor at a random distance. A phantom would fork the chain; 4,481 commits
gave no fork. Another client sent `ADD COLUMN` and `CREATE INDEX` without pause until its site failed. Of 77 changes,
6 aborted and 6 had an unknown outcome. Columns matched the reported outcomes at every site, and counts by the new columns
matched the tables'. From 2.6 s into each of 12 site outages, all 1,272 inserts into the changing table at
the other sites committed. The client did not record which changes were in doubt.

**Work during an outage**, counted from the first history on separate machines: from 3 s into each of four
site outages, 64 to 69% of the transactions limited to reachable sites committed, against 56% without a fault.
None of the 1,004 that needed the site committed. A site that was cut off committed 35 of 37 local transactions.

**One miss.** After a leader was killed, its site's booking clients committed nothing for 1.04 s. The successor
was elected after 0.55 s, and the history's clients saw a gap of 0.73 s. The longest gap also flatters the
other failovers: a few commits came after 0.6 to 0.8 s, and usually a second gap of 0.3 to 0.4 s followed, as
in the previous check. Its cause is still not known.

**Under load**, a killed follower served again 0.37, 0.38 and 0.56 s after its start. An empty node rebuilt 1.4 GB in
20.3, 21.4 and 26.1 s, against 6.5 to 16.2 s for 0.1.0. The two versions were not run alternately on the same data.

**One machine disappeared** by itself as the outage load started, with its logs, so the cause is not known.
It was a follower; no other server's peak resident memory exceeded 851 MiB, of at least 16 GiB. No booking
client reported an error, and an empty replacement served after 12 s without load.

**Not covered:** that `DROP USER` ends connections, full or damaged disks, connection floods and forced
recovery. Only their own tests check them.

## The check of snapshots, savepoints, priorities and mirrors

Each of these had been tested mostly alone. The history clients now mix savepoints with undone writes, reads without
locks, stale reads and mirrored tables. The promises checked are the table of `docs/guarantees.md`.

**Simulation,** on 14c44a1 with the first fix below: 65,000 fresh seeds. About 32,000 were plain, 14,500 had
`--limit-clients`, 8,500 had `--progress-clients`, and 10,000 had `--mirrors`, alone or combined. None gave a wrong result.

| Seed | Failure | Cause | Outcome |
|---|---|---|---|
| 11065 on d9578fc | ROLLBACK TO gave 25P02 after a cancel | The cancel interrupted a deferred write of an earlier statement, which aborts the transaction | Fixed. So is a sibling found by reading: a cancel while the attempt waits for its id |
| 3903270 and 3200604 | `starvation` of a client that reconnects for each retry | Its first statement was common, so it claimed nothing. An abort in that round made a second, younger record, which the next attempt continued | Fixed: the second round takes the oldest record |
| 4101245 | `diverged mirror` | Rows of an index that was created and dropped before the stream's start point were never erased. No read could see them | Fixed; only the simulation tests it |
| 5 of about 560 on d0088fc | `diverged mirror` | Idle mirrors were rebuilt without end | Gone with 837f7d2 |
| 12135 and 12484 on 689ca42 | `unavailable` | A leader handed over because another site's messages were late, or because its link was cut | The first was fixed by c2882ba; for the second, see the reviews |
| 402, in an experiment | COMMIT gave 40003 after 28.5 s | The node, cut off for 2 s, received its commit record inside a snapshot, so it never had the results. The leader said "committed" all along | Not fixed. It is within the documented limit, but a COMMIT without results could succeed at once |

A changed rule changes a seed's whole run, so a seed that passes afterwards shows little. The starvation fix was
therefore switched on in the middle of the two failing runs, at 8 different times, and each then passed. Over 1,200
seeds, the transfers on new connections that took more than 40% of the starvation bound fell from 26 to 14, of about
15,000. Recognition on another connection is still a guess, and such transfers keep the longest tail.

**Separate machines,** on the same commit: 3 sites of 3 servers, 80 to 120 ms apart, 300 booking clients a site, all
tables mirrored. In 140 s, a leader, two whole sites and then all servers lost power; a node and a site were paused; and a site was
cut off both ways and one way. 29,508 transactions and 471,978 acknowledged bookings had no anomaly. The slowest answer
took 2.7 s. During four site outages, 53 to 66% of the transactions limited to reachable sites committed; a quarter of
all transactions in this workload end in lock timeouts.

**Rolling upgrade** from 0.2.0 to d0088fc, on one machine: 3 sites of 3 nodes, 8,242 transactions and 18,173 bookings, no anomaly.
Clients saw 40P01, 40001, 23514, and 57P01 from their own node; connections closed without an error only when a node was
killed on purpose. No node activated version 2 while the last old node was running or down, and all 9 did after its upgrade.

**With speculation and those fixes,** on 104fa4d: 39,180 more seeds, 31,580 of them with `--mirrors`, gave no wrong result. Two
with `--mirrors --progress-clients` report `starvation`, and neither is fixed:

- 11500042 is the late 40003 above, on a follower that caught up by snapshot.
- In 11500059, an empty node reported "caught up" and crashed 6 ms later, as a second disk of its site was erased. The end of
  its recovery was apparently not durable yet, so the site counted two empty disks and waited for a forced recovery.

The faults on separate machines, repeated: 32,678 transactions and 480,108 bookings, no anomaly. While one follower was down and
the other restarted gracefully, their site committed in every second. A second rolling upgrade, to c8c9530, was clean too.

**The repeated check,** on 034b412, found no wrong result.

| Run | Size | Result |
|---|---|---|
| Simulation | 164,180 seeds: 98,000 plain, 38,000 with limit clients, 12,300 with mirrors, 9,200 with progress clients, 1,680 with all three, 5,000 races | Seed 21725075, with all three, was killed, presumably at the limit of 120 s of CPU. Alone and with `--skip-invariants`, it passes in 88 s |
| Separate machines, the same 10 faults | 33,319 transactions, 508,895 bookings | No anomaly. The slowest answer took 2.9 s |
| `check_history local`, 3 sites, 21 faults of all kinds | 24,200 transactions, 237,721 bookings | No anomaly |
| Rolling upgrade, in random order | 7,917 transactions, 215,512 bookings | No anomaly. Version 2 began only after the last node |

A history that started after that upgrade failed, because a client found no row for a stock. Repeating the start 31 times gave
22 such reads, each with a `max_staleness` that reached before the stock's insertion, which is allowed. The clients now
choose no such staleness, and 31 more starts gave none.

**Reviews of changed tests**

- *A speculating transaction that does not commit may miss other sites' writes.* That is the documented rule. But the simulation
  bounds their age only in seeds without faults, and also excuses `READ ONLY` blocks, which never speculate. The history
  checker keeps both checks, with 1 s under faults.
- *`test_reader_that_fell_behind_is_told_so` waits before its assertion,* which is unchanged. A wait that is too short fails the test.
- *A cut link counts as a fault at both sites.* Justified only while the far node leads its site, because only a leader
  hands over. The simulation now excuses that site only then, and 4,000 fresh seeds passed.
- *Freshness is measured from the start of a transaction that commits no write.* It is exactly today's promise, and writers
  keep the stricter rule. It is weaker than 0.2.0's manual, which promised it for each read.
- *The tuner's tests are weaker than those of 0.2.0.* Selfish sites must fall below 0.7 of the rate, with priority off, instead of 0.5.
  The partition lasts 20 s instead of 95 s, and the rate is measured 43 s after it instead of 15 s, so learning during a partition is not tested.
  The old scenario now reaches 76% of the best table, where 85% was required. Almost nothing commits during its partition, so there is nothing to learn from.

## The two liveness defects

Both now have scripted tests, because the seeds give other runs after any change.

- **The late 40003.** Every node keeps the replies to the last 30 s of other nodes' commits, and the leader answers a probe
  with the reply. Giving up earlier would have been simpler, but turns a known commit into an unknown one. A reply above
  256 KiB, or one from before the leader's own last checkpoint and restart, is still lost.
- **The disk that stayed empty.** A follower reported "caught up" before the record of that was durable. It now waits for the sync.

The simulation now bounds the age of stale and speculative reads in every seed, from the last time without a fault. The far
site of a cut link is excused only if its leader really hands over. `checkpoint_entries=100` in the sanitizers' test was no
weakening by choice: it is the setting's minimum.

## The check of general speculation and locks by column

An independent tester (a model) who wrote none of the code checked 5d30f6e. No check found a wrong result or a lost write. One promise,
no starvation, is still missed by clients that reconnect for each retry.

**Separate machines:** 4 sites of 3 virtual servers, 80 to 120 ms apart, with 400,000 rows a site and all tables mirrored. The
history clients used every feature, beside 300 `service` clients a site (about 5,000 bookings/s). In 170 s, two leaders, three
whole sites and, twice, all servers lost power; a leader and a site were paused; a leader and two sites were cut off, and a third
site one way. One site lost power while another was cut off. Each fault record was widened by 0.15 s for clock differences, which was
decided before the first run. The partition of a whole site excused nothing.

| Promise | Evidence, from 76,941 transactions and 587,621 acknowledged bookings |
|---|---|
| Acknowledged commits survive | No lost write. The bookings' count and sums match |
| Serializable, whole and fresh reads | No anomaly, with 9,150 aborted transactions that had read and 12,776 that allowed staleness |
| An answer within 30 s | The slowest took 2.7 s, or 8.2 s on a node with a fault; the longest pause was 8 s. Only such nodes left outcomes unknown, 67 in all |
| Work on reachable sites continues | From 3 s into four single-site outages, 56 to 58% of it committed, against 54% without a fault. None of 861 transactions that appended at the absent site committed. A site that was cut off committed 81 to 82% of its local ones |
| In-doubt transactions resolve whole | No partial write, leftover lock or wrong status, in 46,123 answers of `pg_xact_status()` |
| No starvation | The slowest booking took 14.5 s, with outages of up to 12 s. From 10 s after the last fault, it took 1.1 s. **The simulation found misses** |

After a leader failed, its site booked nothing for 0.50 to 0.59 s. The same faults on e3c885f and b00f1ef gave 147,095 more transactions and
1,159,406 bookings, no anomaly, and gaps of 0.47 to 0.71 s. After all servers lost power, bookings resumed only 3 to 5 s after the nodes served,
while the history clients committed across sites at once. The 1,200 booking clients were reconnecting, but the cause was not established.

**One machine,** 3 sites, with all fault kinds: three runs each beside `service`, `procedure` and `orm`, and three rolling upgrades from
e16a5e8. Their 305,484 transactions and 2,420,943 bookings had no anomaly. Twelve runs on each of the two earlier commits had none either.

| Simulation, all modes | Fresh seeds | Failures |
|---|---|---|
| b33820c | 111,160 | 89 of 15,520 with `--generated` |
| e3c885f | 122,500 | `starvation` with `--progress-clients`: 407580007, 500660485, 500720688, 500780465 |
| b00f1ef | 102,900 | None |
| 5d30f6e | 48,020 | `starvation` with `--mirrors --progress-clients`: 710620003, 710680039, 710800007. They fail on b00f1ef too |

- **The `--generated` failures were a hang, which is fixed.** They were reported as `not serializable`, so the first guess was a wrong
  result. In all 17 traces that were examined, the serial reference run got no answer to a range read for 25 s. `check_small_read()` and
  `choose_range_mode()` consumed the same flag, and so counted the range without end. After 0309a46, the 74 seeds that were replayed pass, and so do
  41,440 new ones. One of five histories on b33820c had range reads that waited up to 25 s, presumably for the same reason. The history checker
  passed it, because a 40001 at the deadline keeps the promise; only the slowest answer in its summary showed it. At about 1 seed in 170, CI's 200 seeds can miss such a defect.
- **Starvation is not fixed:** 7 of 24,360 seeds with progress clients on the last three commits. Each time the client opened a new connection for every retry,
  where recognition is a guess. The worst had not committed after 134 attempts, 77 s after the last fault. Why these retries did not gain priority was not traced.

**Throughput** was measured on 8 sites of 3 virtual servers with 8 cores, 80 to 120 ms apart, with default settings and mirrored tables. Such machines' speeds
differ by a factor of 2 or more. Each server also ran a third of its site's 300 clients. A run lasted 25 s after 6 s of warm-up, and every count and sum matched.

| Workload | b33820c, 4 million rows a site: commits/s | p99, ms | e3c885f, 40 million rows a site: commits/s | p99, ms |
|---|---|---|---|---|
| `booking` | | | 14,618, 14,888, 15,313 | 444 to 463 |
| `statements` | 12,784, 13,099, 13,204 | 457 to 473 | 13,916, 13,029, 13,639 | 433 to 459 |
| `service` | 11,768, 12,429, 12,802 | 435 to 460 | 13,133, 12,532, 13,214 | 420 to 437 |
| `procedure` | 12,606, 12,963, 13,339 | 443 to 473 | 13,219, 13,226, 13,533 | 440 to 459 |
| `statements`, 12,000/s offered | 11,929 | 1,754 | 12,019 | 375 |
| `statements` for 4 minutes | 13,669, without decay | 448 | | |
| `service --skew 1`; `procedure --skew 1` | 12,578; 12,954 | 441; 464 | | |
| `orm` | 9,099, 9,333, 9,675 | 1,131 to 1,191 | | |
| `orm --pool-scale 10` | 13,619 | 552 | | |
| `upgrade` | 9,377 | 1,173 | | |
| `corridor`, 200 clients | 7,864; the slowest took 15 s | 2,064 | | |

An offered 12,000/s is within 10% of what 300 clients a site reach here, and its latency includes time behind schedule.

**Not covered:** faults with 8 sites or full-size tables; slow, full or damaged disks, packet loss and clock jumps on real machines; a rolling upgrade on
separate machines; foreign keys, replicated tables, `NOWAIT`, archives and the change feed under faults. With real processes, only the bookings' sums
check locks by column; the order of blind assignments is checked by the simulation alone.
