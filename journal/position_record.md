# The position record

**Problem.** A restart and a rollback of a volume present the same bytes ([BUG-37](bugs/bug-37-slightly-old-disks.md)). So 0.4.0 distrusted every disk within a site, and trusted every site after 2.5 s.
Both were wrong half of the time: two crashed processes with intact disks kept their site down (K-20), and a site on rolled-back volumes served during a partition (K-2).

**Decision.** Each node writes its term, its last durable entry and its incarnation to a file in `/dev/shm`, before it acknowledges a write. A site without such proof waits for another site.

## Options

| Question | Option | Verdict |
|---|---|---|
| Where | The boot id and mount id | They show that no volume was exchanged, but not `rsync` or a file system's own rollback |
| | A mapped file | It needs two slots against a kill during the copy. One `pwrite()` of under a page is atomic against signals, and happens only when a sync has completed |
| Its name | A random id in the data directory, drawn again whenever its file is missing | Built first, and broken within 15 minutes: the name was inside the volume, so an older snapshot evaded the record, and a replaced disk found its own ([RST-5, RST-6](bugs/position_record_first_review.md)) |
| | The node's address, with that id in the record (chosen) | Any disk of the node is compared, but only the one that the record names can resume. `bootstrap` and `restore` delete the file |
| A proven disk | A new incarnation that names its predecessor | A second crash before the admission needs a list of predecessors |
| | The same incarnation, with a count of starts (chosen) | No quorum rule changes. The count tells a leader that received entries may be gone; an earlier leader would resend nothing, so it needs cluster version 6 |
| A proven old disk | Treat it as a copy | Copies elect a leader, and are then kept apart from the current disks. Other sites would accept commits lost while they were down. One site alone has no check |
| | Treat it as empty | It would block a site whose third node has every entry |
| | Treat it as empty only for a log that ends before the recorded entry (chosen) | No leader exists, so nothing diverges, and the current disks can return in any order |
| A proven site | Any voter has a record | That voter may have been down for a week |
| | Half of the voters have one (chosen) | They intersect every majority. Two reboots of three machines during a partition then wait too, unless a majority has kept running or resumed throughout |

Survival `standby` keeps no record. Its witnesses compare every restarted log anyway, and a region of old disks must still elect a leader that can answer them.

## What the model found

`restart.pml` got both kinds of start before the rule landed. It found a violation in 437,000 states: two old disks had lost no entry that the third lacked, but one had lost its *vote*, so a term got two leaders.
The record's term is now restored too. The corrected model has no violation in 7.8 million states (3 terms, 2 restarts), and finds each of three planted defects. The 1,000 seeds of `raft_test`'s random faults had passed with that mistake.

## A graceful stop has one record, not two

The first plan kept the stop's witness beside the new record. That is unsafe, and no check can repair it. Node A stops, and leaves a record with W. It resumes by its position record, and commits with C while W is cut off.
Then its volume is rolled back to the stop, and it reboots. To A and W that equals a plain reboot, so W passes the incarnation on, and the two elect a leader without those commits (`DEFECT_WITNESS_AND_POSITION_RECORD`).

So a stopping node chooses. If a majority without it answers, it keeps the position record, and survives its leader's crash. Otherwise it takes a witness, and survives its own reboot.

## What it costs

| Case | 0.4.0 | Now |
|---|---|---|
| Most machines of a site reboot while no other site answers | Serves after 2.5 s | Waits for a site or an operator |
| The same after a bootstrap, a restore, or an upgrade that stops the whole site | Serves after 2.5 s | Waits likewise |
| The only site of a cluster reboots | Serves at once | Serves after 2.5 s |
| A machine reboots after a graceful stop, and the follower that was no witness crashes meanwhile (RST-2) | Resumes | Waits for the third node |
| An operator puts cold copies back, without a reboot | Serves, if all sites are copies | Needs `--force-recovery` |
| Each sync of the log | | One more `pwrite()` to shared memory. [No cost showed](cost_of_first_fixes.md) at 10,000 bookings/s |

## Wrong guesses

- A resumed node counts at once, so it first also reported that it served, although it might be hours behind. The status now has its own flag, which ends at the leader's commit index.
- The first such flag ended with `finish_recovery()`. A leader of a unanimous election sends a resumed follower through that at its first entry, so the flag ended too early.
- "recovery is blocked" was logged only by recovering nodes, so a resumed node beside an empty disk said nothing.
- The simulation lost a site's only peer for good, and then rebooted the survivor. `remove-site --force` needs a serving site, so the simulated operator now accepts it first, as the error says.
