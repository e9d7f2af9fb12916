# Building `standby`

## Problem

`voters` keeps the promise at about 2.5 round trips a booking. [The specification](survival_specification.md) keeps it at one, but its second review had added 18 rules that no model covered.
Most of them patched one weakness: a coordinator logged an outcome that a successor might change, so every reader, mirror, feed and backup needed a rule to hide such outcomes.

## Decisions

[The manual](../docs/standby.md) describes what was built. It differs from the specification as follows.

| Topic | Specification | Built | Why |
|---|---|---|---|
| Visibility | Readers wait until a commit is witnessed | **A coordinator logs an outcome only once a successor would reach the same one** | One rule at one place replaces a rule for each kind of reader. A write within one site then holds its locks for a round trip |
| Epoch | A new field in Raft's messages, hard state and positions | The term divided by 16,384 | Every comparison of terms already orders epochs, in transaction ids and the lineage too. No format changed |
| Witnesses | A set that changes | Every other site, and at least 3 sites in their own regions | A changing set needs a joint configuration. So sites cannot be added or removed in this mode |
| Old disks | Detected by incarnations | A leader whose process never followed a primary is unverified, and campaigns like a standby | A rollback and a restart cannot be told apart, so both take the takeover's path, which each restart then tests |
| Failback | A takeover by command | Raft membership changes | It existed, and keeps a leader all the time |
| The stream | One for mirrors and witnesses | Two. Mirrors, feeds and archives get only witnessed entries | The [mirrors' relay](mirror_relay.md) was built at the same time. A mirrored write crosses each link twice |
| Standby nodes | Serve stale reads | Refuse clients with 57P03 | A client there got 40003 for every write at a takeover, and cost a round trip for each request |

The rules went into the simulation of the real code, and not into the model. `tests/model/survival` still has the earlier form.

## What the simulation and the cluster tests found

| Symptom | Cause | Fix |
|---|---|---|
| A standby ignored a restarted leader | It had entries that no site had witnessed and the leader had lost | The leader names where its epoch branches, and a longer follower replaces its data |
| A takeover was followed by another | The new primary had no lease for its first round trip | Witnesses count a new epoch as a lease |
| A successor never heard of the other sites | Nothing was sent to a fenced site | Heartbeats still are |
| Round-trip estimates grew | Heartbeats waited behind the entries that they named | Failure detection does not wait |
| A stale read | A node kept its view of the rows while it replaced its data | The view is withdrawn first |
| No candidate won | Two split the promises, and withdrew together | A random backoff, and the primary wins a tie |
| Leadership circled | Unverified leaders handed over to each other | They do not hand over |
| Traffic grew without load | A witness's record was itself sent and witnessed | No message depends on an entry with only such records |
| Mirrors lagged at an idle site | Lineage and lease records were never witnessed when a timestamp was to be closed | Only a transaction's unwitnessed entry delays it |
| A site did not return after a copy of its disks | The mark of a copy did not follow the takeover | It does |

