# One job runner

## Problem

Index builds had their own driver, takeover loop and rollback ([index_jobs.md](index_jobs.md)), and the repair after a forced recovery had another
loop. Rewrites, staged loads, partitioned DML, row expiry and topology changes need the same things. The index build's rule did not generalize: its
checkpoint was a separate transaction, which is right only for idempotent work. Nothing could list or cancel a build, and the simulation had no
leader that resumed one.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Who drives | Only the leader, while the statement polls. That is one code path, but it adds up to 500 ms to each small `CREATE INDEX`, 5 s under a leader of 0.3.1, and a load's rows and a statement's settings are at the gateway | The statement first, then the leader. One `JobDriver` with two retry policies |
| Where the rows are | The catalog: each step would be a schema change at all sites. One site for all jobs: it would have to serve before another site could recover | The job's own site. The view asks every site |
| Fencing | An owner id alone stops a second driver. It does not stop the same driver's step with an unknown outcome, which can commit after the driver has read the progress again | Each write compares the old rows, and the owner row has a counter. That covers both, and cancels too |
| Cancel | Comparing all rows would starve beside a job that commits a step every few milliseconds | It changes only the record, which steps read but never write |
| Upgrade | A new format behind cluster version 5 needs the old loop too, for the time of the upgrade | The old `o` and `p` rows stay, and the record is a row that 0.3.1 ignores. Only `interlock_cancel_job()` waits for version 5 |
| The view | A transaction for each site would count as commits whenever a web page polls, and a site that awaits recovery refuses it | A site call |
| The fraction | Interpolating keys is wrong for skewed keys. Asking each site first costs a round trip | Visited rows over the planner's estimate, which arrives during the first step |

The upgrade has a price. A driver of 0.3.1 does not see the record, so `JobSteps::commit_success()` exists, and before version 5 a statement reports
a failure only once the progress row says so too. An index build keeps its markers instead of using the recovery epoch, which 0.3.1 does not write.

`interlock.job_step_rows` began as a need of the simulation, whose tables have 40 rows a site. It also lets an operator shrink a job's locks.

## Yielding

Two sites of one node, 100 ms apart, with 3 million rows each. 300 clients update one random row at each site, and `CREATE INDEX` runs on that table.
The machine had a load average of about 110 on 32 cores, so these figures show only the direction.

| Build | Commits/s before | During | Share | Build time |
|---|---|---|---|---|
| No clients | | | | 20 s |
| No pauses | 2,253; 2,225 | 1,867; 2,063 | 83%; 93% | 27 s; 48 s |
| Pauses, at a load average of 50 to 65 | 2,489; 2,304 | 2,320; 2,310 | 93%; 100% | 39 s; 68 s (15 s without clients) |

The locked chunks are 1.3% of each site's rows, which explains little of that loss. The rest is probably the replica thread and the processors.
The runs with and without pauses were not alternated, so they do not prove the gain. A job now pauses for as long as its step took, while the cluster commits 500 transactions a second or more. The count of running transactions was the
other candidate for a signal, but a busy single site has only a few. The rate includes the job's own commits, which matters only for steps under 20 ms.
A fixed duty cycle is crude. Priority for bookings in each site's admission would use idle time better.

## What the simulation found

- [Markers outlived their build](bugs/backfill_markers_outlive_their_build.md), as in 0.3.1.
- Finished jobs vanished after failovers. The first guess was a statement that had not built online. In fact the simulated machines' wall clocks are up to
  10,000 hours apart, so a new leader expired the records. A real clock that is a day ahead does the same, and only shortens the history.
- One seed of `--upgrade` reported doubled steps. The checker had read the view while a site was restarting, and so missed that site's jobs. It now waits until the view matches the stores.
- A second driver after a failover is rare, because a deposed leader stops its runner within 500 ms. The simulated job therefore sometimes stalls
  for 6 s between steps, as a paused gateway would. Each of the five planted defects is then caught by seed 2 or 3.
