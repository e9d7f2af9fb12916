# Moving a sequence whose sites hand out values out of order

## Problem

An independent tester (a model) showed two failures of `setval()`, which restarted every site's counter at its argument.

- `setval(s, nextval(s) + 9)` at a site that lagged moved the other sites back: 505 distinct ids in 1,000 rows, without concurrency.
- `setval(s, max(id))` between inserts gave each site a new block of a million, and exhausted a `serial` after 3,221 rows.

Reading found more of the kind: `setval(s, nextval(s), false)`; a constant such as `setval(s, 60)` or `RESTART WITH 60` after 50 rows, whose ids reach 149 on
three sites; and the same exhaustion by `interlock_advance_sequence()` and by any `ALTER SEQUENCE`. All options below were compared by reasoning. Only the chosen ones were built.

## When a call moves back

The argument alone cannot tell: 10 may be `nextval() + 9`, `max(id)` or a constant.

| Rule | Why not |
|---|---|
| Never | Tests and scripts reset sequences with `setval(s, 1, false)` |
| Only the caller's site moves back | After ids are renumbered, the other sites stay exhausted |
| If the value is below the caller's site's last one | A constant that is ahead on PostgreSQL can be below it |
| If it is below the count of values handed out, as on PostgreSQL | `nextval() + 9` at a lagging site is below it |
| **Both of those, and below the session's own last value** | Chosen. Each doubt is decided against repeating |

The count is the sum of the sites' positions, less `skipped_count` in the origin. The session's value matters because a failover between two calls moves the site's position.
The cost: `setval(s, 100)` can be followed by 150.

## Owning a range

With strided values, 2 to 10 may be in use when `nextval()` returns 1, and `nextval()` cannot ask other sites. So `setval()` checks the range under the locks of all counters.

| After a conflict | Why not |
|---|---|
| Only refuse | The lagging site fails for ever |
| Move all sites past the furthest value, and retry | Fails again whenever another site takes a value within a round trip |
| Give the caller's site a first block | Fails again if that site is busy |
| **Take a spare range for the session, and retry** | Chosen. The second attempt cannot conflict |

Only a value from the same transaction counts as the start of a range. `SELECT nextval(s)` and then `SELECT setval(s, 5000000)` is more often a plain move, and must not be refused.
The error has the internal code for a stale catalog, which makes the session repeat the statement where it can.

## Exhaustion

Every site must continue past the value, so any block that it passes is lost. Blocks that grow with use would put gaps into the values of a single site's clients.
Dividing the size by 1,000 at each move that loses blocks limits the loss to about a million values a site, once, and keeps runs of 1,000 after a single move.

## Locks

The read and the write are one transaction, so `nextval()` waits about two round trips for a move instead of one. Concurrent moves would deadlock across sites, and block
`nextval()` until a timeout. They first queue for one key at one site, which costs them a third round trip.

## Wrong guesses

The first version failed 5 of 40 seeds of `simulate --sequence-clients`, and none of the cluster tests showed either cause.

- The session forgot its last value when the counters' key changed. Another session's `ALTER SEQUENCE` between the two calls then made the reservation a plain move.
- A `setval()` within a spare range needed no transaction, since all sites were past it. But another session could then get an earlier spare range, after that call had returned.
- A later seed had an advance between the two calls of `setval(s, nextval(s), false)`, which then returned the value that the advance had passed.
  PostgreSQL has that race too, but `move_count` shows it, so the value is no longer returned.

An independent tester (a model) then found three more repeats, each with a call that moves forward on PostgreSQL.

- A value below the session's own counted as a backward move. But a constant can be below it, above all after a spare range. Now only the count decides.
- After a new origin all positions are 0, so no other site seemed to have passed any value.
- The positions that a failover or a recovery skips counted as handed out. An exact count needs a new field in each counter's row, and a failover does not know how much of
  the lease was used. So the planner subtracts an allowance, which is enough for 11 failovers of each site.

## Three more repeats

- After 18 restarts the allowance was too small. A lost lease's size follows from the row's limit, so a refill without a lease now adds that bound to a count in the row. The allowance stays, for leases lost before cluster version 5.
- A constant that happened to be one below the session's last value returned that value, as `setval(s, nextval(s) - 1)` does. Now only a relative call returns it. Otherwise the count decides.
- The usual recipe for a range is four autocommit statements: `pg_advisory_lock()`, `nextval()`, `setval()` and the unlock. A value that was received under an exclusive advisory lock is now relative while that lock is held.

## A range of two transactions

Without a lock, `nextval()` and then `setval(s, 1010)` is the same text for a range and for a plain move. PostgreSQL protects such a range from no concurrent caller
(`test_postgresql_gives_range_of_two_transactions_no_protection`). But it never contains earlier values, and ours did.

| Option | Why |
|---|---|
| Order all values | Rejected: each `nextval()` would cost a WAN round trip |
| Refuse each `setval()` that passes another site's values | Rejected: it refuses `setval(s, max(id))` on any pooled connection that once called `nextval()` |
| Refuse only a small distance | Rejected: a larger range would still be wrong |
| **Refuse it once if neither statement uses a table** | Chosen. Only then did the value go to the client, and the argument come from there. A plain move of that form pays one error |

## Left open

- Two calls on different connections cannot be recognized as a range, nor can `RESTART WITH`. They move no other site back.
- `setval(s, max(id))` beside inserts races as on PostgreSQL, but for round trips instead of microseconds.
- Blocks shrink only from cluster version 5, and a node of 0.3.1 keeps its old `setval()`.
