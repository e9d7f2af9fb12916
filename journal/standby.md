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
| Witnesses | A set that changes | Every other site, and at least 3 sites in their own regions | A changing set needs a joint configuration. So sites are added or removed with this mode turned off |
| Old disks | Detected by incarnations | A leader whose process never followed a primary is unverified, and campaigns like a standby | A rollback and a restart cannot be told apart, so both take the takeover's path, which each restart then tests |
| Failback | A takeover by command | Raft membership changes | It existed, and keeps a leader all the time |
| The stream | One for mirrors and witnesses | Two. Feeds and archives get only witnessed entries, and a mirror applies only those | The [mirrors' relay](mirror_relay.md) was built at the same time. A mirrored write crosses each link twice |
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

[An independent tester's](standby_fault_check.md) seven finds were in what the simulation did not ask: whether `is_protected` is honest, and what slow links do to a takeover. Two needed new rules.
A second leader on old disks vetoed other sites' takeovers, and its answer could have stood in for its site's. And every witness sent its whole tail with each promise, so a long one never arrived within a campaign.
Later the simulation lost a candidate between its promise and the answer, which fenced a healthy primary for good. A witness now withdraws a promise that it has not answered.

## Restarts and loads

| Problem | Cause | Change | Rejected |
|---|---|---|---|
| A standby that restarted before its first checkpoint never took over | Without a leader it applies nothing, so it did not know that its site sends its log | A checkpoint at each new stream or epoch, which protection waits for | Learning the commit index from the witnesses fails when the standby lags behind their tails |
| A cluster that restarted with one region on old or empty disks stayed down | Each site waited for that witness, whose takeover waited for them | A site resumes without one witness whose nodes all show that they have lost their last term | Resuming after a timeout would also cover a region that never returns. But a site on disks that are a moment old would then lose what only a slow region has witnessed |
| A restart of 20 s copied half of the mirrors again | The source kept 64 MiB below a mirror's *applied* position. The mirror restarts from its checkpoint, up to 32 MiB of the source's own entries earlier, which is 256 MiB of a log with 7 other sites' entries. Followers forgot a silent mirror after 10 s, and a restarted source forgot all | Mirrors report their checkpoints. All nodes keep the log for 15 minutes, and a new leader keeps it until every mirror has subscribed. The leader does the same for a silent member | A limit of 8 GiB: beyond 2 GiB, reading the log costs more than copying a source's 760 MB of rows |
| A load outran the standby | Each standby received the entries of all 8 sites, through a window of 8 MiB a round trip, and nothing slowed a writer | A standby gets only its own site's entries, an eighth of the bytes. Writes above 16 KiB wait while it or a witness lacks 8 MiB | Backpressure alone, which each receipt would have had to carry, limits all sites' loads together to one window |

A standby's log then lacks the other sites' tails, as a log that was completed from witnesses always did. Its receipts name the last entry that it lacks, and a site whose standby is behind that is not protected.

An independent tester (a model) showed that the first version never waited for a witness, because it measured the backlog in a window that the standby's progress trims. Its 8 MiB were also too much at 2 or 4 MB/s.
The leader now keeps each witness's unacknowledged segments, and also waits when one is 500 ms overdue. In one run of that test at each rate, the site stayed protected, and no small commit failed.

**Not solved: one large transaction on a slow link.** Later entries can be witnessed only after it. Avoiding that needs its bytes sent before they are logged, or logged in pieces, which every reader of the log would have to join.

## Measurements

`tools/benchmark --survival MODE --warmup 8 --seconds 12` at f8ce74bd: `booking`, 300 clients a site, 400,000 rows, three runs on an idle 32-core machine.

| Mode | Bookings/s | Median, p99, ms | Server CPU, µs |
|---|---|---|---|
| `none` | 16,032 to 16,060 | 131, 411 to 428 | 542 to 562 |
| `voters` | 5,964 to 6,186 | 298, 1,063 to 1,083 | 1,169 to 1,256 |
| `standby` | 11,601 to 11,951 | 148 to 154, 641 to 659 | 888 to 1,046 |
| `standby`, `statements --mirrored`, 12,000/s offered to 400 clients a site | 9,585 to 10,176 | Behind schedule | 2,057 to 2,089 |

**Lock time bounds it, not processors.** A home lock is held for at least one round trip to the nearest region, against half of the longest one without survival, and 54% of a booking's rows are at home.
Each of the three messages of a commit also waited for one more write of the receiver's log. Together that is about 35% more lock time, and 16,000 / 1.35 is the measured rate.

| Change | Reason |
|---|---|
| Rounds, votes and decisions are handled once their segment is proposed | Whatever they log follows it in the same log. The first planted defect, which removed the wait, was not caught in 400 seeds: that showed that the wait was needless |
| Mirrors get entries at once, and the reader's site holds them until it has witnessed them | A transaction's first remote statement needs a mirror that has every vote that its home has seen. The source's wait for a witness made that 100 ms late, [a second round trip](whole_target.md) for each booking |

**The two changes gained little.** With the same method, b024d6a3 committed 11,862 to 12,450 bookings/s, a range that overlaps the one above, while `none` stayed the same.
The mirrored case fell to between 9,424 and 9,952/s, also overlapping, so it shows no gain. That commit has other changes too, and neither change was measured by itself. The targets of 12,500/s and 12,000/s are still missed.

[Provisional commits](provisional_commits.md) have since replaced the first decision above.
