# Changing sites and nodes

## Problem

The counts of sites and nodes were fixed in about 400 lines: vectors by site, loops from 1 to N, Raft's members, the lineage stamp, and the
formulas that assign sequence values and global key entries to sites. [The manual](../docs/topology.md) describes the result, and
[membership.md](membership.md) the changes within Raft.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where the topology lives | One catalog row, changed by ordinary transactions | A consensus group across sites would allow a change during a partition, but is a second protocol. Replacing a node under its own number already works then |
| How a statement knows the sites | From its catalog, checked by version rows | An epoch in each request, checked on arrival. A scan of 8 sites that began earlier could commit after an insert at the ninth that depends on it, so it would need a second check at COMMIT |
| Copying replicated tables | A state `copying`, in which writes reach the new site while chunks are copied | One transaction, which has limits of 64 MiB and 25 s |
| The end of a retiring site | A state `closed`, in which its log is final and can still be read | Retiring straight from `draining`. An archive would lack the site's last writes, and its last commits could be undelivered |
| Global key entries of a retired site | The formula stays, and a successor serves that number | Rehashing, which moves nearly every entry of every site |
| Sequences of 0.2.0 | They stride by the founding count for ever | Storing each as a row before the first change, which is one more migration |
| What messages carry | The founding counts, as before | The epoch. Sites legitimately differ by one epoch, so a mismatch could not be refused; a removed sender is refused by its number |
| How a node that was down finds new peers | Every node sends the topology to peers that are silent | Epochs with acknowledgements. A node that restarts on an empty disk forgets what it has acknowledged, and cannot ask a leader whose address it lacks |
| Which view drives Raft | The site's own applied row | The newest one heard. A new leader may not have heard it, and would add a node that the others already refuse |

## Cases that the design had missed

- A retiring site can wait for the acknowledgements of its commits, but nobody acknowledges an abort. A participant whose abort message was lost would
  stay in doubt for ever, so it aborts every transaction of a retired site.
- A site that joins a restored cluster is bootstrapped, which the lineage check refused as a different origin. It now logs the cluster's origin first.
- Moving a site to new machines would have removed the only nodes that have mirrors. The old nodes now stay until the new ones have built theirs.

## An independent review

A reviewer who wrote none of this code ran it on real processes. The faults below were in what an operator can get wrong, which the simulation omits:
its faults always heal, and its addresses are always right.

| Case | Result | Now |
|---|---|---|
| Nodes 1 and 2 are removed while node 3 is dead | Raft kept them, but they refused all clients, and so also `cancel` | They keep their clients while the remaining nodes have no running majority |
| A site moves to nodes that other sites cannot reach, through a firewall or a mistyped host | The old nodes left. The site was cut off, and `cancel` needs it | The old nodes stay until the others have all of their links |
| A new site reaches the driver's site, but not a third one | It became active, and the third site's scans failed | It waits for a connection to every site |
| The machines of a `closed` site are lost | No change could ever end or start | `remove-site --force`. A timeout was rejected: a partition would then break the archive |
| `setval(s, 100, false)` at an added site that shares a residue class | `nextval` there gave 2,000,100 | The sites of a class take turns from the calling site on |

No lost row or repeated value was found. The 139 tests of statements, sequences, constraints and temporary tables passed on a cluster that grew from 1 site to 3.
With a fourth of 5 sites held in `draining`, only the 13 that assert the values or plans of 3 sites failed. A load of triggers, foreign keys, `COPY`, stale reads
and index builds kept its invariants through 6 changes of sites.

Draining takes two round trips for each global key, even an empty one. With 1,200 keys and 20 ms between sites, it had not ended after 30 s.

## Open: steps that lock every table can starve

Under 12,000 one-batch bookings/s, adding a site takes 5 to 6 s and retiring one 2 to 3 s. Beside the history checker's contended interactive clients, the steps to `active`,
`draining` and `closed` took 74, 27 and 39 s, and [that fault check failed](fault_checks.md) on its time limit. The barrier gives up after about 0.5 s, and some transaction is nearly always older.

| Remedy, none of them built | Cost |
|---|---|
| A longer timeout after each failure | Every booking pauses for as long as the oldest transaction runs |
| The barrier aborts the unprepared holders that outlast it | It ends users' long transactions, and is a second way to break a wait |
| A version row for the set of sites, which only scans of all sites, replicated writes and "no such site" outcomes lock | A second version check in those plans. Point bookings would not pause, and the barrier could be deleted |

The third is the one to try.
