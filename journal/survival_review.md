# A second review of the survival specification

By an independent reviewer (a model), of [the specification](survival_specification.md), [the stream](stream_format.md) and [the flat records](flat_records.md).
H is a transaction's home site, P a participant and W a witness. **Code** means that the named behaviour was read in the code or the manual, and that the schedule is reasoning.
**No hole was reproduced.** The rules below are now in those pages, and are themselves neither modelled nor reviewed.

## Wrong results, losses and forks

1. **Recovery skips the catalog check** (code: `check_catalog_version()` runs at the decision, and reads of the catalog take no locks). T logs its intent and its prepares. A `REVOKE`, or a table that hides T's name, commits below F.
   T would now fail its check, but H is lost, and recovery commits it at F.
   *Rule 5:* an intent needs the current site version, and a later change of the catalog in H's log voids it. The change's vote carries H's log, so a change that commits below F is always in the adopted log.
2. **A position with the sender's epoch loses commits** (reasoning). A segment had one epoch. W1 has (1, 100) and W2 has (1, 90). The primary of epoch 2 sends W2 entries 91 to 95, and fails. W2 reports (2, 95), which wins, so the
   acknowledged entries 96 to 100 are lost. The model's positions are its entries, so it cannot show this. *Terms, and the header:* a position has its entry's epoch.
3. **A small record overtakes a split one** (reasoning). T releases its locks when it proposes a large commit, whose pieces wait for the standby. U reads T's rows, never waits, and is witnessed. H is lost: U survives, and T does not.
   The model's pieces hold no transaction. *Rule 2:* the record follows its pieces, and only then releases locks.
4. **An unwitnessed topology spreads** (code: `TopologyTracker` sends it outside the order of rule 1). H commits a step, and its nodes send it to their peers. H is lost before a witness has the commit, so the step aborts.
   A node has exited for good as removed, and the next change gives that epoch another content. *Rule 10:* a topology is used only once it is witnessed.
5. **Reads without locks see a write that disappears** (code: `begin_home_commit()` sets the site version). H commits `CREATE TABLE`, a second client of H describes it, and H is lost. Rule 8 named only locks and readers of the log.
   The same holds for a login, and for `succeeded` in `interlock_jobs`. *Rule 8.*
6. **An intent lacks its table locks** (code: a prepare has `LoggedLocks`). T writes a table only at H, which is lost. Rule 14 restores only write locks, so a `DROP` or `TRUNCATE` need not wait for T, whose rows then arrive in a dropped key space.
   *Rules 4 and 14:* an intent logs and restores what a prepare does.
7. **F can be above a participant's bound** (reasoning). Rule 5 derived F ≤ bound from lease ≤ F, which does not follow. A round from a new leader moves P's clock by seconds. P votes with its old bound, changes leader, and loses T's read locks.
   A writer of those rows commits below F, and recovery commits T at F. The model renews the bound first, which the text did not say. *Rule 5.*
   A copy of the model without that renewal failed in 5 of about 1,270 seeds. That is no reproduction: with the new condition it still failed in 4 of 1,007, probably because the model's reads and commits rely on the same renewal.
8. **A recovered witness forgets its promises** (reasoning). H's standby has taken over. W is then restored from an earlier backup, and acknowledges H's deposed primary, which regains a region lease and acknowledges local writes.
   *Rule 17:* W learns the promises again before it is a witness.
9. **Raft and the lineage know no epoch** (code). H's isolated primary reaches term 6, and logs index 101. The takeover entry is also (6, 101), so Raft's log matching accepts a fork when those nodes return, and a higher old term deposes the new leader.
   And a heartbeat's `LineageStamp` names an index that no witness has, so the new primary is refused for old disks. The model draws terms from one global counter. *Terms, and rule 1.*
10. **An epoch is used twice** (reasoning). "Unique to it" does not hold for a candidate that restarts on an old disk, or is cloned, and a witness accepted an equal epoch. Two processes then adopt it. *Rule 11:* a promise names the incarnation.
11. **Returning nodes discard the only copy** (reasoning). They "see the higher epoch" of a campaign that then finds a gap, or whose candidate dies. *Failback:* they keep their rows until a whole snapshot replaces them.
12. **A sequence repeats values** (reasoning). `nextval()` skips rule 8, and hands out 1,001 after an unwitnessed `setval(1000)`. H is lost, the move aborts, and the old counter reaches 1,001 again. *Rule 16:* a limit belongs to one origin.
13. **Intents in backups and restored sites** (reasoning). T is acknowledged, H is taken over, and a backup marks H before rule 14 has decided T. A restore cancels T, though it preceded the backup.
    After `restore-site`, P has applied T and has no prepare, so rule 14 would cancel H's half. Nothing refused a forced recovery while the standby was intact. *Rule 17.*
14. **Transitions** (reasoning). The first step did not say that replies wait, so H could acknowledge an unwitnessed commit while its standby already campaigns. In reverse, a paused candidate holds all promises, survival is turned off, and it then adopts. *Rule 18.*

## Staying down, or falsely protected

15. **The standby never campaigns** (reasoning). It waited for "2 s without its primary", but a primary that sends and cannot receive still sends it heartbeats. A leader with old disks keeps asking the witnesses, which find it reachable.
    The model's oracle hides both. *Takeover:* both tests use the region lease and witnessed entries.
16. **Membership changes undo a takeover** (code: the topology gives the leader its target voters, and it drops other learners). The new primary would drop its region's other nodes, promote the returning ones across the WAN, and hand over to them.
    `GenerationGuard` can also make it resign, for an active node that never voted. *Rule 12:* the log names the primary's region.
17. **A lost standby stalls large writes** (reasoning; the model's pieces wait in the same way, and nothing checks that they end). They wait at half of the tail's limit until small records fill the rest, which an idle site may never do.
    Each lost region leaves two sites so. *Rule 2:* 2 s of silence end the wait and the protection.
18. **Gaps while protected** (reasoning). A tail is dropped on the acknowledgement of one of three standby nodes, or of one that then restarts empty. Or an entry's only witness is taken over, and keeps just its position. *Rules 2 and 3.*

## The formats

| Page | What was missing |
|---|---|
| Stream, for witnesses | The entries' epoch (hole 2); the standby's index, without which no tail is dropped; the witness set, which rule 12 needs at a position without entries; the acknowledgement; a start after a gap. An acknowledged `omits_entries` could have counted as witnessed |
| Stream, for mirrors | A site in the source's region logs no segment, so its mirrors had no stream. A subscription could deliver unwitnessed entries. Raft's own entries are no `EntryPayload`, and witness entries are not sent byte for byte |
| Flat records, requests | Two of the three statement numbers; `max_clock_time`; bounds that depend on values; index entries; the expected result of kind 2; a kind for the rollback marker |
| Flat records, replies | Every field of `OperationResult` but two, and the part's error |
| Flat records, the log | Appending writes in statement order breaks the batch (code): `get_leading_updates()` stops at the first put, so a delta after an insert would be **lost silently**, and `find_put_row()` needs sorted puts |

## The first review's 12 holes

| Holes | In the text before this review |
|---|---|
| 1, 2, 3, 4, 5, 8, 10 | Closed |
| 6, bulk writes | Closed, but the rule opened 3 and 17 |
| 7, heartbeats | Closed for clocks; the lineage and the topology still bypassed the log (4, 9) |
| 9, restores | Closed for the start of a restored cluster; 13 remained |
| 11, deadline | **Not closed** (15) |
| 12, transitions | Partly (14) |

## Checked without a finding

All by reasoning, except the last.

- The catalog's lease: a confirmation needs the region lease, and a takeover begins at least 500 ms after that ends, which exceeds 200 ms. A failback relies on the change's own wait of 300 ms.
- Jobs: a step is a transaction that compares its three rows, so a takeover is a failover to it. A takeover can exceed the 6 s after which a statement's job rolls back; that is allowed.
- Transaction ids: rule 9 and the takeover's higher term keep them unique, although they have no epoch.
- Statement numbers and savepoints live in the leader's write buffer, and end before a prepare or an intent.
- An announced lock timeout, and a relayed decision: the first implies a missing prepare, and the second a witnessed record.
- A region lease from a witness that was since removed; reservations and assignment stamps at F; advisory locks, whose leases a new leader starts again.
- The unchanged model passes 300 further seeds, from 900,000.

## Open

- A limit "a few seconds of use ahead" makes each failover skip more values. `setval()` allows for 11 failovers of today's size before it moves sites back, so the skip should be counted exactly.
- A commit by rule 14 has no results. A gateway that survives, as in a failback, can only answer 40003.
- A failback takes the witness's payloads away (18). `move-site` should probably wait until the other sites are protected.
- "Unknown program" needs the coordinator to keep definitions for the whole round, and the participant's duplicate filter to admit the part again.
- The model never rolls a disk back past a takeover entry, and its candidates draw epochs from one global counter.
