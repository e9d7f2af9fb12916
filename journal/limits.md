# Which limits are unavoidable

For each documented limit, this says which part no design can avoid, and which part could be fixed. A part that "could be fixed" was not attempted, and
is still in the product.
These are arguments, not machine-checked proofs.

## An unknown outcome of COMMIT

**Unavoidable.** Take two runs. In one, the client's node dies just before it reads COMMIT. In the other, it dies just before it writes the answer. The client sees
the same closed connection, and only the second has committed. Answering before the commit is durable would break durability instead. A paused node is
the same, until it resumes.

A node that loses its majority cannot tell whether the others stored the commit. It must answer within 30 s, and either "committed" or "aborted" is wrong in some run. That leaves 40003.

A client that stops reading cannot be answered either. A terminated session [waits 10 s](bugs/bug-236-close-timeout.md) for it, since it could otherwise keep that session's memory for ever.

**Fixed.** [BUG-72](bugs/bug-72-large-reply-after-snapshot.md) gave 40003 although the site knew the outcome.

**Could be fixed.** `pg_xact_status()` could keep more than 8 million ids, with more storage.

## Loss after a forced recovery

**Unavoidable.** A commit is on two of three disks. If both are destroyed, and it wrote only at that site, no copy exists. Waiting for more copies only raises the number of
disks that must fail, and waiting for all three would stop the site whenever one node is down. Without `--force-recovery` the site waits, and answers nothing wrong.

**Could be fixed.** A transaction that also wrote at a surviving site is left half-applied. If every participant logged and kept all sites' writes, it could be applied again, at several times
the log and traffic. That would still not be serializable if it had read a lost local commit. A consistent state needs all sites to go back together, which
`restore --to-time latest` does from an archive. The remainders of [BUG-84](bugs/bug-84-lost-global-key.md) and [BUG-85](bugs/bug-85-lost-sequence-values.md), and
[BUG-352](bugs/bug-352-replica-lost-decision.md), were open until [the recovery job](recovery_job.md).

## A site waits for its third node after a crash

**Unavoidable while a disk may be old.** Let A be down, B restarted, and C running.

1. In one run, B has its current disk, and nothing was committed without C.
2. In the other, A and B committed an entry while C was cut off. B then restarted from a copy of its disk that predates the entry.

B and C have the same state in both. If they resume in the first, they lose an acknowledged commit in the second. A graceful stop escapes this, because it leaves its position in
[another node's memory](graceful_restart.md). The crash of a process escapes it too, by the [position record](position_record.md). A machine's crash does not.

**Could be narrowed** by changing the assumptions: trusting disks, as plain Raft does; a hardware counter that cannot go back; or five nodes a site.

## Work that needs an unreachable site

**In-doubt rows: unavoidable while one site decides.** The home site may have acknowledged the commit, or may have aborted. A participant sees the same in both cases, so it
can neither show the write nor discard it. Storing votes at a majority of sites, as Paxos Commit does, would let the majority's side decide. That is another commit protocol: each commit would
wait for sites that it does not touch, and the minority's side would still block. Holding ranges for a large prepared transaction after a failover could be fixed, with more memory.
That a small write blocked every row that it had scanned is [fixed](bugs/bug-86-in-doubt-ranges.md).

**Global keys: unavoidable for inserts.** If both sides of a partition accepted a new value, both could accept the same one. So at most one side may. A lookup could be
fixed: it could ask the reachable sites, and succeed if one has the row.

**Advisory locks, small sequences, `setval()` and replicated writes: unavoidable** for the same reason. Both sides of a partition would grant one lock, hand out one value, or read different copies.
A backup and the feed need every site, because they contain its transactions.

**Schema and privilege changes: unavoidable with the present promises.** A cut-off site keeps serving its own rows, and cannot hear of a change. An acknowledged `REVOKE` or
constraint would not hold there. So either the change needs every site, or a cut-off site must stop. More kinds of in-doubt change could leave their table usable, as `ADD COLUMN` does.

## Results that the user chooses to weaken

**Reads before COMMIT on mirrored tables: unavoidable at that latency.** An answer that takes less than a one-way delay cannot reflect what another site has just acknowledged, or hold a
lock there. COMMIT validates it, and `interlock.speculation = off` pays the round trips.

**`SKIP LOCKED`, stale reads and long reads: by definition.** The first asks to omit locked rows, the second for an earlier state, and the third for no time limit.

## A reader can order two unrelated commits against real time

A read begins. Then X commits at one site, and after its acknowledgement Y commits at another. The read may see Y without X. The order Y, read, X is serial,
and the read has every commit from before it began, so serializability holds. Strict serializability does not.

**Could be fixed,** at a price. Y's site must learn that X came first. That takes a message between the sites before each local commit is acknowledged, which fails in a partition; or
clocks with a bounded error, on which safety would then depend; or a reader that locks or validates its rows at every site, which holds up writers or aborts. `docs/simulation.md` says
which real-time order is checked.

## Smaller limits

| Limit | State |
|---|---|
| A damaged last log frame looks like a torn write | [Fixed](bugs/bug-22-lost-log-end.md) for a site of one node. A larger site has other copies |
| All of a site's volumes are rolled back, and no other site answers | The site [waits](position_record.md). After a reboot, a rollback stays unnoticed only if no site that answers has heard of the lost commits |
| With `standby`, one region is rolled back while a second is unreachable | Two faults, beyond the promise. [A restart without every witness](restart_without_witnesses.md) can then lose what only the second had, which then refuses the site |
| A reader exchanges its locks for a snapshot, and assignments do not exclude each other | A departure from strict two-phase locking, chosen for [reports](snapshots.md) and [hot rows](column_locks.md). It could be undone at that cost. The results are serializable |
| `FOR UPDATE` of a replicated row locked one copy | [Fixed](bugs/bug-48-explicit-locks.md) |
| A paused node, or one without power, leaves its clients waiting | Unavoidable at the server, which can send nothing. The client needs a timeout or keepalives |
| An online index build has no time limit | Unavoidable for a table of any size. Each of its transactions has the limit |
| Load and faults also give 53200, 57014 at a stop, and 55P03 for a lapsed advisory lock | Could be changed to 40001. They stay, because an immediate retry on that connection does not help: it needs less memory, another node, or the lock again |
| The 30 s bound is for one attempt | Unavoidable while a row has more demand than it can serve. Starvation on new connections is [fixed](bugs/bug-62-retry-starvation.md). A client with `lock_timeout` has asked not to wait longer, so it can still starve |
| The tuner can stay 20% below the best table | Could be improved. A trial [cannot tell drift from its candidate's effect](tuner_trials.md). It costs throughput, and no promise depends on it |
