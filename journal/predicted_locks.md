# Waits for remembered locks

**Problem.** An independent tester (a model) tried a locked seat three times, and then booked five free seats. Each got 40P01 for the first seat.
A retry requests its remembered locks before its keys can differ, so it failed before the tracker could see the divergence, and remembered the same locks again.
The same held for locks requested with the second batch, and for the round of a stalled lock. No rule in `RetryTracker` can fix that: up to that point, a retry and a new booking are identical.

**Design.** The coordinator marks the predicted part (`Execute.has_predicted_locks`). The participant skips the rest of that part instead of aborting.
The time already waited counts if the transaction then requests the lock from the same blocker, so `lock_timeout` does not double, and a stall is still reported.
The open question was which waits to skip, because a skip prolongs a real deadlock by the round trip to the statement that needs the lock.

Commits/s of `simulate_tuning scale=0.05 seconds=16 warmup=4`, one run each. "Short" is `timeouts=1000,60,60,100`, and the others have `mode=off`.
`simulate_bookings` has no contended workload.

| Skip at a learned timeout | `statements pool_scale=0.15`, seeds 1 and 2 | The same, short | `sale` | Cases of `AbandonedRetryTest` that fail |
|---|---|---|---|---|
| Never (before) | 1177, 1202 | 1268, 1173 | 5443 | 20 of 30 |
| Always | 1062 | 1105 | 5140 | Not run in their final form |
| Behind a holder that is 1 s old | 1212, 1197 | 1252, 1183 | 5535 | 1 |
| Behind one that is 0.5 s old | 1163, 1027 | 1212, 1145 | 5513 | 1 |
| **1 s old, or it has outlasted an earlier timeout** | 1235, 1142 | 1218, 1125 | 5523 | 0 |

- Always skipping looked free at the default pool sizes (`statements` 3273 and 3277, `orm` 3465 and 3458, `trains` 3020 and 3073). Only small pools showed its cost. It also made a `TableLockTest` too slow.
- Skipping a round trip early, at the time of the timeout notice, gained 1% on `orm` and lost 4% on `trains`, against always skipping.
- The chosen rule costs about 2% at 2 to 4 aborts for each commit, which is within the variation between seeds. It alone covers the holder that the client has just given up on, however short the timeouts are.

**What remains.** With learned timeouts, a predicted wait behind a new, young holder still aborts, as it cannot be told from a deadlock.
The first other booking can wait up to 2 s at a site. The round of a stalled lock used to wait for as long as the retry's age.
