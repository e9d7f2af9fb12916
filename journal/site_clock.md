# The site reads the clock

**Problem.** An operation carried the gateway's time, and read rows that were committed later. So `expires_at > clock_timestamp()` accepted a revoked lease (`bugs/bug-359-*.md`).
A preliminary round that took the locks fixed one shape at a time, left five open, and cost a round. Its fix for index bounds also ended the read-ahead of correlated subqueries (BUG-388).

**Design.** A program that compares the clock with a column has `Operation.samples_clock`. The executor gives it the node's clock, on the leader and on any snapshot. No gateway predicts it, and a validation ignores the returned time.

| Question | Options | Choice |
|---|---|---|
| When is the clock read? | Once for each run, or at each evaluation | Each evaluation. With one sample, a worker can read an unlocked row that was revoked after the sample, and validation finds it unchanged |
| A run lacked locks | Always repeat it; or validate as usual | Repeat it after a lock wait, and at most twice without one. Always repeating never ends if rows expire faster than the table is scanned, because each run needs the locks of further index entries. Never repeating misses a holder that saw the lease expire and changed nothing |
| A lower bound of an index | | The gateway's time selects too many keys, and the site tests the bound again |
| An upper bound | Drop it; compute it at the site; widen it by the 25 s deadline; widen it a little | Widen it by 0.5 s. The site returns `has_expired` if it gets its locks later, and the gateway doubles the lead. Dropping it or adding 25 s would make a reaper lock every live lease. At the site, each run would need a larger range than the last one locked |
| A write that only stores the time | Sample too; or keep the gateway's time | Keep it. `updated_at = clock_timestamp()` is common in bookings, and would stop their speculation |
| Monotonic time | Sleep until the site's time; or keep a minimum | A minimum in the session. A site whose clock is an hour ahead would block the statement for an hour. A later statement that reads the clock waits for the round of one that samples it |
| Read-ahead | | A memo fixes the time of each operator's spans, so a read finds its own probe |
| Cluster version 4 | Keep the preliminary rounds; or test at the gateway | Test at the gateway, which already had that path. Only an upsert keeps its round |

None of the rejected options was built: each was rejected for the case named.

**Result.** `UPDATE ... WHERE expires_at > clock_timestamp()` takes one round with its COMMIT, instead of two. Throughput was not measured.

**Cost.** A read that moved to a snapshot is validated with a later time when its transaction writes. It gets 40001 if a lease has expired since, or after 0.5 s if the clock was its upper bound. The retry keeps its locks.
