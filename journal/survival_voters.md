# Voters in three regions

**Problem.** All copies of a site were in one region, so its loss stopped 46% of the bookings, and could lose acknowledged ones. `voters` is the conventional answer, and the baseline
for [`standby`](survival_specification.md). Raft, its restart rule and the commit protocol needed no change for safety: none of them depends on a duration. The work was the layout, the timeouts, and the waits that a LAN had hidden.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where the mode is stored | One field of the topology, which validation enforces for every site | Deriving it from the layout. `remove-node` could then turn survival off unnoticed. Without the field, a spread site is still allowed, so that sites can change one at a time |
| The local layout | The same number of nodes, spread: 1+1+1, or 2+2+1 | Keeping 3 nodes at home. That needs 3+2+2, so 56 processes apply the logs of 8 sites in place of 24, which would make the baseline look worse than it is |
| Two regions, or half of the voters in one | Refused in every mode | Allowing it without survival. It pays for the WAN and survives no more |
| The home region | A field of the site. If it has no voter left, that of the newest one | That of the lowest node, which would move a site whenever node 1 is replaced |
| Returning home | The last rule of `SuccessorSelector`, after 2 s in which no other rule would move it away again | A shorter election timeout at home. Followers refuse a pre-vote within their own timeout, and it cannot help after the home node was down |
| The round trip for the timeouts | Measured by echoes in the node reports, only between regions | A setting, which would be wrong after a move. Raft's own response times, which only a leader has |
| Current reads | A confirmation by the nearest region | A leader lease, as in CockroachDB. It would make freshness depend on clock rates, which the simulation varies from 0.05 to 10. A booking in one batch has no such read |
| `is_protected` | The leader's view of its voters' reports, at most about 1 s old | A round of probes for each query. Its answer would be just as outdated a moment later |

## What the LAN had hidden

The first benchmark gave **14 bookings/s** on 4 sites with 80 clients, and latencies of 10 s. The first guess was the logins, but those took 25 ms. Each lone Parse waited for a confirmation of the catalog,
which is now a round trip, and pgbench prepares its statements one at a time while all its other clients wait. The simulation had not shown it, because its clients send Parse with Execute.

| Change | Effect |
|---|---|
| A lone Parse that succeeds rests on the gateway's catalog lease | Alone it would not suffice: the lease lasts 200 ms from the request, and each SQL thread has its own, so nearly every client would still wait once |
| A thread that uses its lease renews it every 40 ms while confirmations are slow | With the row above, 507 bookings/s with 160 clients, at a median of 305 ms |
| Requests for read positions overlap after 10 ms | A read waited for the request in flight and then for its own: up to 2 round trips. Now 1.1 at most |
| No follower's flush is deferred | The leader ranks followers by what they have acknowledged, so when idle it could send first to the farther one, and to the nearer 10 ms later |

Trusting the cached catalog for a Parse without any lease was rejected: a paused node could accept a statement on a table that was dropped long before, in clusters without survival too.

A longer lock timeout was a wrong guess. Locks are held about 2.5 times as long, but a flat 600 ms gave 2,362 bookings/s against 2,366 for the default table (4 sites, 1,200 clients, one run each on a busy machine). It only lowered the retries from 0.60 to 0.37 for each commit.

## Measurements

With every round trip at 100 ms, on an idle local cluster, in milliseconds:

| Request | At the leader | At a node in another region |
|---|---|---|
| A local write or read | 104 | 206 |
| A write at another site | 306 | 415 |
| A read at another site | 210 | 307 |
| 4 updates at two sites, one at a time, mirrored | 414 | 1,230 |
| `CREATE TABLE` | 1,124 | 1,925 |

A cross-site write is one round trip to the participant, and one to the nearest region for each of the two logs. That is the model's 2.5 where the nearest region is at 83 ms and the farthest participant at 111.
On 8 sites, `voters` commits [37% of the bookings of `none`](../docs/survival.md#figures), close to the model's 40%.

In the simulation, with round trips of 2 to 240 ms, 450 of 498 takeovers ended within 2 s, and all within 6 s. After the loss of one region of 8 under bookings, the other sites' rate fell to 30%, and was back after 1.6 s.

## Limits

- With one node of a site down, the crash of a second stops it until the first returns, even if the second restarts. A restarted node cannot tell that its disk is current. Five voters tolerate both.
- While a node of 1+1+1 is replaced, its region has 2 of 4 voters. `is_protected` is false then. A joint configuration would close that window.
- Clients that moved to another region's node stay there after the site has returned home.
