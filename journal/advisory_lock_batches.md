# The site of an advisory lock commits its requests in batches

**Problem.** An advisory lock is one row. A transaction from another site holds it from its prepare to its decision, so at 100 ms the row served 10 requests a second, whatever their kind ([STR-1](bugs/contended_advisory_lock_had_two_holders.md)).

| Option | Outcome |
|---|---|
| Priority for renewals | Keeps the holder's lease, but 50 waiters' own renewals still use all of the row. Kept for table leases and during an upgrade |
| A row for each lease | Renewals never conflict, but joining, granting and releasing still take 100 ms each, so 1,000 arrivals delay a release by 100 s. It also changes the stored format and the move of a site. Not built |
| Batches at each gateway thread | No new message, but 8 sites have about 100 threads, which is again a queue of 10 s. Not built |
| One local transaction for each request at the lock's site | The review's proposal. With `voters` or `standby` a local commit takes a round trip too, so the limit would return. Not built |
| Batches at the lock's site | Chosen. The rate no longer depends on the commit's latency: up to 64 requests share one |

**Design.** The request is a site call with one operation. `txn::OperationBatcher` has a queue for each lock, and the coordinator runs one batch of it at a time as a transaction without a gateway.
The operation and the row are unchanged, so a batch and an old node's transaction can lock the same row.

A gateway resends a call every 500 ms. The operations are idempotent, but a release that passes the queue could overtake a resent acquisition, which would then list a holder for 60 s.
So a call replaces the queued call of the same lease. For the same reason, an error of a call that was resent counts as an unknown outcome, and a release follows it.

Polls take no lock, and stay ordinary reads.
