# An independent check of `standby`

An independent tester (a model) that wrote none of the code listed the promises, wrote its own recorder, checker and proxy, and ran them against real processes.
It started at 3b7881a1, and repeated parts after each fix, last at cf7ce935. Those tools are not in the repository.

It found seven bugs. None lost or half applied an acknowledged transaction. One reported a commit as 40001, and two kept a protected site from ever being taken over.

## Method

Local clusters had 3 to 5 sites, with 1 or 3 voters and 1 or 3 standby nodes each, 78 to 118 ms apart. The proxy can cut each ordered pair of regions, limit its bandwidth,
and drop what is in flight when a region dies. 4 to 30 clients a site connected to random nodes, and committed a few hundred transactions a second in all.

The clients appended their ids to lists in plain, mirrored and replicated tables, as batches and statement by statement. They also booked counters with a foreign key, a global key
and a sequence, assigned pairs of registers, and used savepoints, timeouts, violations, deferrable reads and stale reads. A feed and an archive ran beside most runs.

| Promise | Check |
|---|---|
| No acknowledged transaction is lost or half applied | Each id is in all its lists or in none; counters equal the bookings; every site and mirror reads the same |
| No seen write disappears | Each read, also of an aborted transaction, is a prefix of the final list |
| An abort leaves nothing | No id that got 40001, 40P01, 57014, 57P01 or a violation is stored |
| Serializable; no split brain | The dependency graph has no cycle, and no read has part of a transaction |
| No stale read | A read has every write acknowledged before it. With `max_staleness` of 2 s, those that are 2.5 s older |
| `pg_xact_status()` is true | Asked at any node during the fault, and afterwards |
| Sequences and transaction ids are unique | Over all attempts |
| Feeds, archives and backups continue | The feed's replay and the archive's restore equal the final state. A backup during a loss has whole transactions, and all earlier ones |
| Schema changes continue | Their outcomes match the catalogs; an old password fails; partitioned updates and jobs finish once |
| Notifications and advisory locks | Each committed notification arrives once, and no other; a lock outlasts the loss of its site's region |
| Writable within 10 s; others at 90% within 15 s | From the record |
| `is_protected` | A region is destroyed as soon as it is true |

Six changes planted in a record were each reported. The checker first also demanded real-time order between independent transactions. Some runs lacked it, but it is not promised, so that demand was dropped.

## Results

64 runs were checked: 1,156,324 attempts, of which 916,339 committed and 2,813 had an unknown outcome, and 7,414 answers of `pg_xact_status()`. The only anomaly in them was find 1.
Seven more runs ended with a site or the cluster down, and have no final state: three by find 7, and four by the first limit below.

Seconds from the fault until another site's client had committed a write at the site, on a busy 32-core machine:

| Fault | Count | Median | Longest |
|---|---|---|---|
| Region destroyed | 35 | 2.7 | 3.2 |
| Region restarted on old, copied or empty disks, also while cut off | 76 | 2.7 | 3.4 |
| Region paused for 1.6 to 16 s | 22 | 2.7 | 4.6 |
| Region killed and restarted within 3.2 s | 14 | 2.5 | 2.9 |
| Region cut off, or only its sending | 10 | 2.6 | 3.0 |
| Only its receiving cut off | 11 | 4.1 | 4.4 |
| A witness or the standby also fails, around the takeover | 16 | 2.7 | 6.0 |
| A region or the leader fails during a failback | 14 | 5.6 | 6.0 |

A cut-off site's own clients needed up to 5.8 s. Those of a paused node wait until it resumes. 12 to 16 s after 15 losses and partitions, the other sites' clients committed 95% to 164% of their earlier rate.
That load is closed and contended, so it says little about 12,000 bookings/s.

These also passed: restarts of the whole cluster, random cuts in one direction, `set-survival` between all modes under load and after a takeover, replacing a region, 40 MB transactions at the moment of a loss,
and takeovers after `restore-site`, a forced recovery and a whole restore.

## Finds

Each repeated, and passed without its trigger. Each passed the same test after its fix.

| | What happened | Trigger | Cause | Fix |
|---|---|---|---|---|
| 1 | 40001 for a batch that committed | `BEGIN; SELECT 1; INSERT ...; COMMIT` while its region is cut off | The first statement's confirmation of the catalog failed, and replaced the commit's 40003 | dc4adbd1 |
| 2 | A protected site stopped for good with the loss of another region | Its two witnesses shared that region after a takeover | A leader compared only its own region with the others' | dc4adbd1 |
| 3 | `local up` waited 180 s, and then killed the cluster | A takeover without a failback | It waited for protection | dc4adbd1 |
| 4 | A protected site was not taken over | Its standby could not reach one witness | The standby's links were not checked. The first fix read a report that a learner never filled | cf7ce935 |
| 5 | A node stayed a second leader, and another protected site was never taken over | A region returned, cut off, on copies from when it led a site | A failback keeps the epoch, so the copy was not replaced. Any node's refusal ended a campaign | 83e75baf |
| 6 | `move-site` never returned | A takeover during the failback | The takeover overrode the move | 83e75baf |
| 7 | A protected site was never taken over, and a witness grew to 5 GiB | A loss during a load of 100 to 240 MB, on links of 12 or 25 MB/s | Each witness sent its whole tail every 700 ms, and a campaign ended before one arrived | cf7ce935 |

Find 7 failed in 3 of 4 runs. After the fix, one run at each bandwidth needed 3.8 and 7.3 s.

## Limits that remain

- If the whole cluster restarts while one region has disks from before a change of its voters, no site starts again, although no data is lost. That happened in 4 of 6 such restarts. The manual states the like for a destroyed region.
- A bulk load that outruns the link to the standby leaves the site unprotected, as the manual now says. A loss with a tail beyond 192 MiB was not tried.
- On links of 12 MB/s, one transaction of 48 MB stalled its site's writes for 5 s, against 0.6 s without survival. In one of four runs at 8 or 12 MB/s it also caused a takeover, for which no cause was found.
- Graceful stops of leaders and planned moves gave only definite outcomes. One of four graceful stops of a whole site gave one 40003.
- Not tried: more than 5 sites, peak load, power loss, clock jumps, packet loss, and an upgrade from an earlier release.

## Repeat after the changes to mirrors and promises

Another independent tester (a model) repeated four scenarios once each, with the same tools, on a build that includes c1cc430e, be8b1532 and 21eec34a.
Each had 3 sites of 3 voters and a standby, with mirrored tables, a feed and an archive. The 17 faults were 3 destroyed regions, 3 rolled-back regions,
3 partitions (2 in one direction), and 8 destroyed regions with a failure of a witness or the standby around the takeover.

The checker found no anomaly in 104,101 attempts, of which 90,780 committed and 169 had an unknown outcome. No node logged the rebuilding of a mirror.
Another site's client could write after 2.5 to 3.7 s, or up to 7.0 s with the second failure. The site's own clients needed up to 7.9 s. The other scenarios were not repeated.

## A check of provisional commits, restarts and backpressure

An independent tester (a model) that wrote none of the code checked the changes from 8ec455a1 to 2c7e3195 with a new recorder, checker and proxy, which are not in the repository.
No acknowledged transaction was lost or half applied, and no client saw a write that disappeared. It found two bugs.

### Method

The clusters had 3 sites of 3 voters or 4 sites of 1, each with a standby. Each fault began by cutting a region off, in one direction or both, while 50 of its clients committed.
For about a second those commits were [provisional](provisional_commits.md), and two *probes* tried to see each one. About 8 further transactions a second ran throughout, with their probes.

| | Kinds |
|---|---|
| Writes | Assignments, reservations, inserts and deletes, by key and by range; indexed, mirrored, replicated and large rows; savepoints; at one site or two |
| Probes | About 60 statements: reads, row counts, `RETURNING`, `SKIP LOCKED`, cursors, triggers, notices, each kind of constraint and its error detail, `pg_xact_status()`, and a write that copies the row |
| Their modes | Locked, speculated, on a snapshot, deferrable and stale; at leaders, followers and other sites |
| After the cut | It lasts or heals. The region is destroyed, rolled back, paused or restarted, or its leader stops first. A witness or the standby fails during the takeover, or the region again during the failback. The cluster restarts, with that region on current, old or empty disks |

| Promise | Check |
|---|---|
| No seen write disappears | Each write that a probe, a listener, the feed or a backup had is in the final state |
| Acknowledged, aborted, and never half applied | Each outcome and each status matches the final state, which has all of a transaction's writes or none |
| No stale read | A probe that must be current sees each write acknowledged before it |
| Mirrors resume correctly | Stale reads at every voter equal the final state |
| Feeds, archives, backups and notifications continue | The feed and the restored archive equal the final state. A backup that starts at a fault has every earlier commit. No notification repeats or is missing |
| An answer within 30 s; writable within 10 s | From the record |

With three of the `provisional_*` defects planted, 31 probes saw a lost write within two faults.

### Results

Six runs were checked, with 79 faults, 13,917 writes and 27,038 probes, of which 6,107 were aimed at a write that was then lost. One began on ed55474, was upgraded and then turned `standby` on. The last ran on 2c7e3195.
Their only anomaly was find 8. The first run's restores were not checked. One further report came from a probe that ignored the row's site, and the record showed the other site's commit. That probe was corrected.

The site committed again within 8.3 s of the cut. The exception was one restart of the whole cluster on an overloaded machine, with 16.7 s.
Three more runs ended without a final state, because `move-site` failed: two by the limit under find 9, and one by a 40003 that the command did not retry. That did not repeat in 23 attempts, and the command now retries.

| `tools/check_history`, on 2c7e3195 | Attempts | Bookings | Anomalies |
|---|---|---|---|
| `--survival standby`, 4 sites, 13 faults and their failbacks | 25,515 | 98,279 | None |
| `--upgrade-from` ed55474, 3 sites, 15 faults beside 9 upgrades | 16,173 | 20,407 | None |

`test_rolling_upgrade.py` passed with ed55474 as the previous release. Earlier runs of `check_history` had reports with these causes, none of which is a bug of the server. The runs above omit the first three. All four are corrected since: the checker [knows the 57P01](client_rebalancing.md) and the stop of a site, and the file of partitions only extends the layout of ed55474.

- `partition_site` stops a site under `standby`, as documented, and the checker reports a halted site.
- With many clients, `sql.rebalance_clients` closes connections with 57P01 at nodes without a fault.
- The file of a local cluster's partitions has another layout in ed55474, so during an upgrade the two releases disagree about a partition of one node. That cause was read from the code and the logs.
- The checker did not know the message of the 40003 after a takeover. 291ee33b corrects that.

### Finds

| | What happened | Trigger | Cause | Fix |
|---|---|---|---|---|
| 8 | An archive or a feed exited with "another history", and could not resume | It read a site through another site, as with one `--url`, and that site's region was lost. 8 of 96 readers did, and none of 96 with a URL for each site | A page's position can be an entry with only witness records. The reply did not depend on that entry, so no witness had it | Fixed: every reply to another site but a system view depends on the last applied entry. Its test failed in 2 of 10 runs before, and 0 of 21 after |
| 9 | A load left its site unprotected, and transactions with the standby's region got 40001 | Inserts of 1 MB on links of 2 or 4 MB/s | That link carries the log twice, so the minimum rate filled it. A witness's backlog was also measured only from the standby's position | abf4d575 |

After the fix of find 9, the site stayed protected at 2 MB/s, and the load followed a slow witness. **A limit remains** if all sites load over saturated links of 4 MB/s after a takeover:
single transactions between sites get 40001, and one failback took 45 s and another had not ended after 150 s.

Not tried: more than 4 sites, peak load, power loss, clock jumps, packet loss, and an absence of minutes, for which logs are now retained.
