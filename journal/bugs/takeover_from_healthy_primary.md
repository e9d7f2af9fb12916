# A standby took over from a healthy primary

**Symptom.** Rarely, after a restart of the cluster, one site ran in its standby's region. A site never returns by itself, so every site stayed unprotected. No data was lost.
In the logs, both other sites lost that site 2 s after they had first reached it, which is the time from a promise to its answer.

**Cause.** A witness granted a pre-vote if it had a lease now, and had applied no segment of a primary with a lease for 2 s.
That counted the time in which the witness itself was unverified, paused or cut off. So if two sites got their leases a few milliseconds before the third, its standby won.
A restart of one primary had a second window: its promise ended when its first segment was proposed, and the 2 s began again only when that was applied.

**Fix.** The 2 s begin no earlier than the witness's own uninterrupted lease, and a segment counts when it arrives.
A takeover is up to 2 s later if a witness's leader changes at the same time.

**Test.** `StandbyTakeoverTest.*MovesNoSite`, with disk latencies of up to 100 ms. Of 400 seeds each, about this many had a takeover:

| Fault | Before | After |
|---|---|---|
| Restart of all nodes within 3 s | 54 | 0 |
| Restart of one primary within 200 ms | 20 | 0 |
| Pause of all nodes for 1 to 3 s | 90 | 0 |
| Loss of all packets for 1 to 3 s | 72 | 0 |

**Related.** `simulate --standby --mirrors` failed in its setup, without a fault, on seeds 179 and 1127 at `a876d851`. A standby that had received only snapshots saw no leader with a lease,
so it disconnected its clients in the first, and campaigned in the second. With `2fa1fced` applied to that commit, both pass.
The second also showed that a witness did not count the first segment of a new stream, which it now does.
