# Restoring one lost site

## The problem

A stress trial destroyed one site of four for 120 s. The only documented recovery, `restore --to-time latest`, rewound every
site to the moment of the loss, and discarded 5,940 of 9,943 acknowledged bookings whose disks were intact. Two things prevented anything
better: the recovery target is a minimum over the sites, and `LineageGuard` refuses a site with other data, rightly.

A forced recovery had the same hole in a smaller form. Its new leader answered "abort" for every id without a commit record, although
one participant could already have applied the commit. Healthy sites then disagreed for good.

## A restore is a forced recovery

The restored nodes start with a Raft hard state whose `forced_recovery_term` is 16,384 above every term that a survivor has heard.
That one value already makes mirrors of the site rebuild, and starts the SQL layer's recovery. So there is no second trigger, and no
second path to test.

## The fence

| Option | Result |
|---|---|
| Only the higher term | The old disks are refused as "old", with the advice to force a recovery. Enough forced recoveries pass the new term, and the old site then displaces the restored one |
| A new site id, and a list of replaced ids at each site | Works, but a survivor that loses the list in its own recovery refuses the restored site. A backup is matched against a growing list |
| The same id, and a *restore term* that orders positions before the term does | Chosen. The fence is an ordinary heard position, so it needs no record of its own. A site that has lost it learns it from the first message |

The history id of archives and feeds includes the restore term, so they stop with an error. Letting the archive continue was tempting,
because it is a prefix of the restored log. But a restore of the whole cluster to a time within the outage would then be half applied
and unrepaired, with no sign of it.

Wrong guess: that a node on an old disk always knows its site's id. One that crashed before its first checkpoint has only a log, and joined the
restored site by a snapshot, which silently destroyed the only copy of the lost commits. A restored site has no log without a checkpoint, so such a node is now fenced too.

## In-doubt transactions

The rule needs each participant to know, durably, which commits it has applied. It only had 4,096 decisions in its leader's memory.

| Option | Why not |
|---|---|
| Search the participants' logs | They keep as little as 64 MiB, about a minute at peak load, and an outage lasts hours |
| One bit for each id, as the home site keeps | No timestamp, which orders assignments of a column. 1 MiB for each home site in each checkpoint |
| A ring of recent commits in the replicated state | A participant that is cut off for long stays in doubt about a commit that has left the others' rings |
| Keep each commit until its home site says that all participants have it | Chosen. 16 bytes and one append for each decision, and about one record a second for each busy home site |

The report of the home site is a timestamp and the ids that are still unacknowledged. A timestamp alone would stop at the first commit that waits for a dead site, and the lists would grow for the whole outage.

*Who asks?* If each participant polls the others, each needs its own proof that a "no" is final. Instead the recovered site asks once, logs the
commits that it lacks as its own, and the ordinary delivery and inquiry do the rest. `pg_xact_status()` is then right too. A "no" is final because the site logs a
notice first, and from then on ignores relayed decisions, which could be late copies from the lost leader.

The commits that a restore finds in the archive are not written into the rows by the command. They are listed in the first checkpoint, and
the first leader decides them as if a message had arrived. So counters and column stamps take the one existing path.

## The list of losses

The first design compared the survivors' commits with all prepares in the restored history, which is hours of ids. But each log entry already has the
position of every other site that its leader had heard, and a vote carries a position at or after its prepare. So a record is suspect
only if that position is beyond the surviving log, and the exceptions are the few transactions that were open at its end. The recovered site logs those once.

The simulation found two errors in this rule within 600 seeds, both with two sites lost together:

1. A participant that had lost its decision logged it again after the recovery, and the commit was listed although nothing was lost.
2. The fix, to skip the participant's own restored prepares, hid a real loss: the old leader's decision was still in transit when the participant
   restarted. Such a commit is now listed if its home site adopted it.

A third error took 1,100 seeds. A participant that could not reach the home site got the decision through another site, and so logged it with an old position.
Such a commit is recognized by its timestamp, which is above that of the last surviving commit record. The ids that the site adopts do not serve in general:
they include old commits that it has merely forgotten.

With a crash of the recovered leader just after its election, a fourth appeared. The other nodes still had `--force-recovery`, so a second forced recovery followed,
and its point replaced the first, whose losses were then never listed. A point now keeps those of the recoveries that it interrupted. Keeping all earlier points
would list old transactions again, and an operator might compensate them twice. In one seed the crash came before the forced term was durable. The other sites then
refuse the old disks and ask for `--force-recovery`, which is right, so the scenario now repeats the option there.

Three more failures were the scenario's own: it sent standby mirrors a batch every 500 ms, and the check allows a lag of 200 ms.

## What an independent tester (a model) found

1. **An archive of an abandoned history.** After a forced recovery, or a restore without the archive, a second restore replayed the commits that the first had lost
   and the other sites had aborted. I had thought of this case and judged it remote, but repeating the command with a forgotten `--archive` is enough. Each site now keeps where every
   recovery's log ended. The replay stops there, and a later backup is refused.
2. **Two restores from one archive.** The first applied a commit from the home site's log before it had heard that site, and the second lost it unlisted. The rule for relayed decisions covers it.
3. **Advisory locks.** Their leases are rows, so a restore lost them and granted the locks again at once. The holder's node could be told, but it learns from its own log, which may lag.
   So the recovered site assumes an unknown holder of every lock for the length of a lease.

## On real processes

4 mirrored sites of 3 nodes, 80 to 120 ms apart, 1,500 bookings/s offered, on a busy machine, one run. Site 3 was destroyed with the archiver running, and restored 8 s later.
The command took 5.0 s, from a backup of 16 MB. Of 46,734 acknowledged bookings, 46,731 were stored. The list had 8 half-applied transactions and 40 aborted ones, which include those that were merely in flight.

## Not done

- Survivors' mirrors have rows of the lost site that are newer than its archive. They have no transaction boundaries, and cover only mirrored tables, so they are rebuilt and not used.
- Half-applied transactions are listed and not undone. Later transactions may have read their rows.
