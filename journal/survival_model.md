# The model of surviving a region's loss

`tests/model/survival` is a randomized model of [the specification](survival_specification.md). It is not product code. A seed runs 4 or 5 sites through 24 s of faults, and then heals.
`build/survival_model --first-seed N --trace` prints one run.

**Problem.** A review (by a model) of the first design found 12 holes, and its text alone lost commits. The first model could not show most of them, because it treated an append to a site's log as atomic, and lacked several features.

## What it has

Transactions use shared, exclusive and blind locks, with leases and timeouts. Their parts can fail, before or after logging. Clients also read snapshots, stale states, mirrors, feeds, pages of copies and outcomes, take sequence values and write large records.
An entry is proposed, committed up to 60 ms later, and may be dropped by an election in between. The faults are lost, late and reordered messages; one-way and whole partitions; elections; clock jumps; lost regions, primaries, standbys and candidates;
whole restarts, with and without rolled-back disks; and false or competing takeovers. A loss waits until the cluster is protected, by rule 3.

It checks that every acknowledged commit is applied everywhere, and no reported abort or failed part is; that every read equals the final state at its timestamp; that current reads and assignments respect real time; that no log forks and no
sequence value repeats; and that in the end every site serves, with nothing in doubt.

| The review's hole | Rule | Planted defects that show it |
|---|---|---|
| 1. Followers acknowledge early | 6 | `gateway_replies_on_apply` |
| 2. An election cancels an acknowledged intent | 14 | `election_cancels_inherited` |
| 3. Mirrors and feeds miss intents | 8, 10 | `mirror_ignores_intent`, `feed_ahead_of_witness` |
| 4. Recovery commits reported failures | 4, 7 | `failed_part_logs`, `no_vote_skips_witness` |
| 5. Proposed is not applied | 1, 7, 11 | `fence_only_at_apply`, `cancel_visible_at_proposal`, `handled_before_commit` |
| 6. Bulk writes void the promise | 2 | `bulk_ignores_standby` |
| 7. Heartbeats bypass the log | 1 | **None.** Such a defect gave no wrong result in 1,500 seeds. The rule stays, by the review's reasoning |
| 8. Copies contain unwitnessed rows | 10 | `copy_before_witness` |
| 9. Restored clusters never start | 17 | **Not modelled** |
| 10. Empty witness set | 3 | `three_regions_protect` |
| 11. A site that sends but cannot receive | 7, pre-vote | **Not modelled:** an oracle replaces pre-votes |
| 12. Transitions | 18 | **Not modelled** |
| Sequences; sites of earlier rounds | 16; 4 | `sequence_limit_not_witnessed`; `earlier_round_site_omitted` |

`defects.inc` lists all 53 defects, each with a seed that shows it, and CTest runs them. The rarest took over 2,000 seeds, and four need a directed schedule. So an unknown defect of that rarity could remain.

| Run with all rules | Seeds | Failed | Covered |
|---|---|---|---|
| Random faults | 12,000 | 0 | 1.5 million commits, 7.6 million reads, 30,000 takeovers, 3,900 lost regions, 4,000 rollbacks, 21,600 dropped proposals. 1,316 acknowledged commits survived only as intents |
| The four directed schedules | 1,000 each | 0 | |
| Overlapping losses, which are beyond the promise | 856 | 1 | A run in which a site stays down is checked only for forks. In seed 855 two candidates died, each after fencing its site at the other. Both primaries serve, but neither can finish a campaign, so their common transactions stay in doubt until an operator attests that a candidate is dead |

CTest runs 300 random seeds, and 40 of each other schedule.

## What the extension found

- **Terms must be compared within an epoch.** A rolled-back primary of epoch 0, re-elected later, sent its restart check with a higher term to a site that had not promised the new epoch. That site then refused the new primary for ever, and a transaction stayed in doubt. It showed in 1 of about 12,000 runs. The text had the rule; the model lacked it.
- **A transaction with a site that is only in an earlier round can have no intent.** That site logs no prepare, so nothing keeps its read locks until F. The first design only said that participants prepare.
- A defect that gave the standby unwitnessed entries had no effect, because a longer log is harmless at a takeover. That rule only saves the standby from truncating.
- The review's cure for bulk writes, backpressure from the standby, would let a lost standby stall commits. Rule 2 applies it only to large records, and gives up protection when the tail is full.

**Also not modelled.** Elections' votes, and the allocation of epochs, terms and ids. Clock drift. Escrow bounds, columns, ranges, savepoints, speculation, schema changes and backups. Forgetting outcomes, and relayed decisions. Snapshot transfer, standbys of several nodes,
the failback that skips the 2 s, and adding sites. Two sites that are rolled back together, which can lose commits unnoticed. The product's simulation must cover these.
