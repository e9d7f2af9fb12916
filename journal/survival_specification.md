# Surviving the loss of a region: the specification

**State: built with the changes that [standby.md](standby.md) lists.** This page merges the first design with the rules of its review, and replaces both. `tests/model/survival` is its model, and
[survival_model.md](survival_model.md) has what that covers. The model lacks most rules that [the second review](survival_review.md) added. Rates are from a throughput model without CPU cost, at 80 to 120 ms and 2,400 clients.

**Promise.** If one region is lost, or one site's disks are lost or rolled back, no acknowledged transaction is lost or half applied, and no client has seen a write that disappears. Another region serves the rows within 10 s.

| Mode | How | Bookings/s |
|---|---|---|
| `none` | As today, with forced recovery, `restore-site` and the detection of copies. Nothing below applies | 16,800 |
| `voters` | A site's voters are in three regions, and leadership prefers home. Each log sync crosses the WAN | 6,400; 14,100 with a region 10 ms away |
| `standby` | Raft stays inside a region. Every message between sites carries the sender's log, which the receiver logs before it acts | 14,600; 10,900 without intents |

The rest of this page is `standby`. No survivor depends on lost state, so nothing is rolled back: a lost site looks like a change of leader. The home site also logs its writes during the round, so that its decision can be recomputed.

## Terms

A *site* is a row placement and a log. A *region* is an attribute of nodes. A site's voters, the *primary*, are in one region. Its *standby* is 1 or 3 learners in another. Its *witnesses* are the sites in other regions.
An entry is *proposed*, then *committed* by the primary's majority, then *witnessed* once any witness has committed it. An *epoch* numbers a site's takeovers. **Terms are compared only within an epoch:** a witness keeps the pair.
Raft's messages and hard state, and the lineage's positions, have the epoch too. It is neither the topology's epoch nor the recovery job's, and a takeover changes neither. A *position* has the epoch in which its entry was created, not that of its sender.

## Replication

1. **Messages carry the log.** A leader sends each committed entry to every witness, in [segments](stream_format.md), in order with its messages. A message that depends on an entry waits until that is committed, and names the position that it follows.
   The receiver logs the segment in a *witness entry*, and handles the message and acknowledges the position only once that entry is applied. Witness entries leave their region without payloads, and cause no send by themselves.
   Only failure detection may use a message that has bypassed this order. Clock echoes, the clocks that blind assignments wait for, round trips, the tuner's health and the lineage's positions do not.
2. **The standby gets only witnessed entries,** at the same indexes, so it never truncates. Witnesses keep a site's *tail*, the entries that its standby has not acknowledged, on disk and in their Raft snapshots.
   An acknowledgement is the durable index of a majority of the standby's nodes, and a node's restart voids its share.
   A record above 256 KiB is split into entries of that size, which are paced so that they delay no vote by more than one of them. The next is proposed only while less than half of the tail's limit is unacknowledged by the standby.
   Those pieces hold only its write batch. **The record itself follows the last piece, and only then takes its timestamp and releases locks.** If its resolved updates are large too, it takes consecutive entries and applies at the last. A new term discards incomplete records.
   Small records and witness entries never wait for the standby. If it is silent for 2 s, or the tail is full, large records no longer wait, and the site is not protected until a standby has caught up. Of a full tail, witnesses keep only the position.
3. **The witness set is in the site's log.** It loses a site that moves into the same region, and regains one that leaves. One change is pending at a time. A removal counts at once, and an addition once it is witnessed.
   A site accepts entries only from its own witnesses. A message to any other site waits until its position is witnessed, and needs the region lease.
   **A site is protected** only while it has a standby within the tail, and settled witnesses in two regions besides the standby's. So `standby` needs four regions; a region may hold a site without rows.
   A witness that is taken over loses its tails' payloads, so the site is not protected until its standby has that witness's position. The cluster is protected while every site is.

## Commit

The logged clock bound leads by 1.5 s more than in other modes, and a lease is the bound minus 1.5 s.

4. **The last round** of a transaction that may write carries a *fallback timestamp* F: the home clock plus 3.75 s. Each of its participants logs a prepare, even one that only read. When the home part ends, the home site logs an *intent*: its writes, its logged locks as in a prepare, F and all participants.
   **Only a part that succeeded logs either.** The home part starts after 0.3 of the round trip. There is no intent without remote participants, above 64 KiB, with a range lock or a schema change, if the home site is not eligible,
   or **if a site of an earlier round is not in the last.**
5. **A site is eligible if its lease is at most F, and a bound of at least F precedes the prepare or intent in its log.** It renews the bound first if that is due. The prepare and the vote say so. F is then above every timestamp with which earlier holders of those rows can have been acknowledged.
   An eligible prepare keeps its read locks and reservations until F, and counts as a concurrent assigner until F.
   **An intent needs the round's catalog version to be the site version.** A later prepare or commit of a catalog change in the home log *voids* each open intent: its commit record names its own index, and rule 14 cancels it.
6. **The coordinator decides, takes the timestamp and releases locks as in other modes.** The commit record names the index that must be witnessed before a reply: the intent's if all votes are eligible and it is not void, and otherwise its own.
   **Every path of the reply waits for that index:** the leader's, a follower's that takes it from its own log, and the answer to a gateway's inquiry after an election. A local write therefore takes one round trip to the nearest region, but holds its locks no longer.
7. **Every intent ends in a commit or a *cancel* record.** Locks are released, and other sites told, only once the cancel is applied. The client's error waits until it is witnessed, **even after a vote of no,** because a site may refuse after it has logged an eligible prepare.
   `pg_xact_status()` waits until the current position is witnessed. After the deadline the answer is 40003. Without a region lease, a leader refuses rounds with 40001 before it logs anything.

Dependent writers need no rule. They follow their dependencies in the log, and only prefixes survive.

## Reads

A result from another site arrives with that site's log, and waits for no witness. It does wait until every proposed commit or cancel of its rows is committed.

8. **For a site's own clients, a home commit or cancel is undecided until it is witnessed,** because recovery may change its timestamp or outcome. A locked result, errors included, waits if its locks overlap such writes.
   **Every reader of the log treats an intent as a prepare whose vote is F:** snapshots, speculation, mirrors, feeds and archives. Decisions of other sites' transactions are visible at once. Followers learn the witnessed index from the leader.
   **Reads without locks wait too.** A home change of the catalog counts as prepared until it is witnessed, for confirmations, caches and logins. The answer to a site call, such as `interlock_jobs`, waits until the current position is witnessed.
9. **The region lease** ends 1.5 s after the proposal of the newest witnessed entry. Each confirmation of leadership also requires it. A result's timestamp must be within a witnessed bound. A leader issues no transaction id until an entry of its term is witnessed.
10. **Derived data never passes the witnessed log.** A mirror applies a segment only once its own site has committed it, or the source reports it as witnessed. Subscriptions, feeds, archives and backups get only witnessed entries, and their cursors survive a takeover, because the indexes do.
    A page of a copy, or a snapshot for a standby, waits until the newest index that it may reflect is witnessed. **A node uses or sends a topology only once its commit is witnessed.**

## Takeover

A standby node campaigns after 2 s without a newly witnessed entry from its primary; heartbeats do not count, and an idle primary logs bounds. First a pre-vote must show that every witness is serving, **finds the site unreachable,** and has another settled witness of its own. Unreachable includes a site that has reported no region lease for 2 s: one that is heard but cannot hear, or whose disks are old.

11. **Promise.** The candidate sends its incarnation, and an epoch above every one that the pre-vote reported, to the witnesses. Each logs a promise unless it has a higher one, or the same one for another incarnation, as it does for any message of a new epoch. **From the promise's proposal on,** and again when it is applied, it neither accepts from nor sends to an earlier epoch.
    It answers with its tail once the promise is witnessed, and 2 s have passed since it last accepted an entry of the site, or since its own term began.
12. **Adoption.** The best reported position is the highest (epoch, index). The candidate needs a promise from *every* member of the witness set recorded at that position, whatever its own log says. It completes its log from the tails, and gives up if there is a gap.
    It appends a *takeover* entry with a higher term, itself as the only voter, and that set without its own region's sites. It then starts as any new leader, and adds the other nodes of its region as voters.
    **The takeover entry names the primary's region.** Raft's target voters are the topology's nodes in that region, the others are permanent learners, and the guard against old configurations ignores nodes that the topology lists for the other region.
13. **Withdrawal.** A candidate that has not adopted within 3 s withdraws, and witnesses void that promise. Otherwise two sites that are fenced together wait for each other for ever. Only the process that campaigned may withdraw.
    A primary that stays fenced at any witness campaigns itself, and keeps its own log if that contains the best position.
14. **Intents.** A takeover or restart record marks the open intents as *inherited*, in checkpoints too. A new leader restores the locks and deltas of each inherited intent as for a prepare, and asks its participants. If all have eligible prepares and it is not void, it commits at F. Otherwise it cancels.
    Until then the transaction is pending for inquiries, and the abort of earlier terms skips it. After an election, a leader cancels only the intents that are not inherited.
15. **Restart.** A leader from a unanimous election first asks every witness for its position. Each logs the leader's epoch and term, answers once that is committed, and refuses earlier ones. Sites answer this even while they wait themselves.
    If the leader's log has every position, it logs a *restart* record and applies rule 14. Otherwise its disks are old: it neither serves nor campaigns, and the standby takes over.

The lost region's clients reconnect to any site. Rows keep their site number. The new primary's clients do not speculate until it has built mirrors.

## Other features

16. **Sequences.** A `nextval()` would otherwise wait for a witness. A leader logs a limit a few seconds of use ahead, and hands out values below a witnessed limit without rules 6 and 8. Every new leader continues from the logged limit. A limit belongs to one origin, so after a move no value is handed out until that move is witnessed.
    `setval()`, advisory locks, the catalog, replicated tables, global keys, reservations and the steps of jobs are ordinary writes.
17. **Restores.** A restore of the whole cluster clears tails, promises and epochs, and cancels open intents: a witness may have logged a position past the site's backup mark, and the intent may have been cancelled later.
    An inherited intent may have been acknowledged, so a backup that has one at a mark is repeated.
    Forced recovery and `restore-site` remain for a site whose primary and standby are both gone. They take an epoch above all that any site has promised, clear the witnesses' tails of that site, and then run the recovery job. They are refused while a takeover is possible.
    The in-doubt resolver, not rule 14, decides the open intents: it commits one, with its writes, if any site has kept its commit. **The recovered site has lost its own promises,** so it is no witness of a site until every other site has reported its highest promise for that one.
18. **Turning it on** has two steps, each a change of the topology. First every site follows rules 1 to 10, and gets a standby. Only once every site has logged that, and has a witnessed entry after it, may any campaign. Turning it off goes in reverse.
    Witnesses enforce this: they promise only while their own log allows campaigns. The last step of turning it off waits until each promise is adopted, superseded or withdrawn, and earlier epochs stay fenced for good.
    The mode is one for the whole cluster, because a site without a standby would block every takeover after its own loss. A new site is activated once it has a standby. A retired site's nodes exit only once each site's removal of it from the witness set is witnessed.

**A lost standby** stalls nothing. A lost region leaves two sites without one: its own, and the one that it hosted. They survive a second loss only once those are rebuilt.

**Failback.** Returning nodes become the standby from a snapshot. **They keep their rows until they have all of one whose takeover entry is witnessed;** a higher epoch alone may be a campaign that fails. `move-site` then runs a takeover in which the primary stops first, so that witnesses skip the 2 s. It is never automatic.
Until then, transactions between two sites that share a region take about 170 ms, by rule 3.

**Two regions at once.** Both sites wait until one returns, and nothing is lost. An operator may attest that a restarted site's disks are current, or that a candidate is dead. If both are gone, rule 17 applies.

## What one round trip forces

A booking waits about 111 ms for its farthest participant, and the nearest region is about 83 ms away.

- A write is fixed at least 83 ms before its acknowledgement, and a decision taken after the votes cannot leave the region in time. So the outcome must follow from earlier records.
- A vote cannot travel through a third region. Its second copy is at whichever site was home, so a takeover must hear from every other site.
- Automatic takeover stops an isolated region, even for bookings of its own rows.
- Current local reads need a real-time lease. Only freshness depends on clock rates.
- Old disks look like a restart, so a site that restarts whole needs every other site.

| Rejected | Round trips | Bookings/s | Also |
|---|---|---|---|
| `voters` with early release, and followers that answer the coordinator | 2.1 | 8,400 | 11,300 with an implicit commit |
| Log shipping and a watermark | 1.9 | 10,400 | A takeover rolls back every site, mirror and feed, and a lost standby stalls every acknowledgement |
| Messages carry writes, so the home part runs first | 1 | 12,100 | Recovery merges the writes of 7 logs into a new one |

## Order of work

Each step passes its fault check by itself.

| Step | Rules | Then |
|---|---|---|
| `voters`, `move-site` | | The promise holds, at 6,400/s |
| Standby nodes | 2, without tails | |
| Messages carry the log | 1 to 3, 18 | Measure first: each leader receives and logs about 10 MB/s more, and its replica thread already limits the capacity |
| Replies wait for a witness; takeover by command, then automatic | 6 without intents, 8 to 13, 15 to 17 | The promise holds, at 10,900/s |
| Intents | 4 to 7, 14 | 14,600/s. Fitted to measured client overhead, 12,200 statement by statement, so that style has almost no margin |
