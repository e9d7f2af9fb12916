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
