# Adding and retiring sites

docs/sites.md describes the result. 344e2b7 had the states, but guarded them with a barrier: each step locked every table at every site.
Under load its activation of a site timed out for 74 s, and a step in doubt stopped all work.

| Question | Options | Choice |
|---|---|---|
| How a transaction notices a step | A barrier; a version check in each operation; the catalog read set | The read set. It is validated at the home site only, and costs nothing while the topology row is unchanged. It records a role and the sites that were asked about, so a step aborts only transactions whose answer changes |
| Stale reads, which validate nothing | Ignore them; pin the sites; check the row | Each site's first operation checks the topology row as of the snapshot. Otherwise a scan with a newer list would omit a site that had rows then |
| How rows move | Raw copies; `UPDATE` of the site column | `UPDATE`, with a catalog that lacks triggers and the foreign keys between moving rows. Indexes, global keys, generated columns, mirrors and feeds then need no code |
| Parents and children | Deferred checks; cascades; the connected rows | The connected rows, found by locking reads. A cascade fails for a child with two parents |
| Entries of global keys at a retiring site | Rebuild each key; rehash; a successor | A successor. Writers write both copies during a second phase of `draining`, while the job copies the difference. The hash keeps its modulus, so no other entry moves |
| Tables without a site column | Batches with double writes; one transaction | One transaction, up to 48 MiB. A larger one can get a site column online |
| Counters of a sequence | A new stride; sharing a residue | The sequence gets a new origin above every issued value, with a set of counter sites. Sites with the same residue alternate |
| A key that collides at the target | Renumber; stop; cancel | Cancel, and report the error. The database cannot know which other columns and systems hold that number |
| A site that is gone | Wait for its restore; remove it | Remove it on request. First every site refuses its messages; only then is the union of the known commits final, and decides its transactions |

## Checks

`check_history local --change-sites --sites 3 --seconds 150 --booking-clients 20 --rows-per-site 20000 --clients-per-node 2` found no anomaly in 7 additions and retirements under all 11 kinds of fault,
with 12,191 committed transactions and 58,194 bookings. The slowest answer took 2.5 s. Its clients stay at the founding sites; those of the simulation also use the added ones.
The anomaly that 344e2b7 saw once, and whose details it lost, did not appear. Its barrier is gone, so it cannot be explained from this code.

A cycle is short, so faults at random times rarely hit a given step. `check_history local --step-fault FAULT --sites 2 --rtt-ms 40:60 --booking-clients 6 --rows-per-site 5000 --clients-per-node 2 --processes 2`
injects one for 3 s after each of 6 steps, into each of 4 victims. On a busy machine a fault can arrive a step late. Each run found no anomaly:

| Fault | Committed transactions | Bookings | Slowest answer |
|---|---|---|---|
| `kill` | 21,620 | 48,265 | 2.3 s |
| `pause` | 19,480 | 43,413 | 2.3 s |
| `partition` | 19,549 | 43,448 | 2.2 s |

The nodes of a retired site and of a lost one, started with their old disks and cluster file, exited within 2.7 s. A client that kept connecting to them got no answer (4 runs, 100 ms apart).

Random seeds caught neither of two planted defects in 150 runs, so their patches are not kept. Omitting the last check for an empty site changes nothing, because each batch waits for the locks of late writers.
Aborting every transaction of a lost site rarely matters, because the participants ask each other long before the removal. `LostSiteTest` drops those inquiries, and fails with that defect. Reading that path showed a race: a decision that a third site
forwards could arrive after the listing of the commits. Such decisions are now dropped.

Point-in-time restores across a change are refused: the replay would have to create and drop sites.
