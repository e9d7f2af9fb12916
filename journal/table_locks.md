# Statements that lock a whole table

At peak load, `ALTER TABLE` with `lock_timeout = '2s'` failed for 180 s, and a `DELETE` of a whole table timed out 3 times in 4.
`tests/unit/simulation/table_lock_test.cc` reproduces both, with 100 clients at 4 sites.

Such a statement deadlocks with every booking that has reached one site and not yet another. Only the bookings' timeouts break
those cycles, and the tuner makes them long when deadlocks are rare. The `DELETE` also had no priority in its first attempt.

| First attempts that succeed | `ALTER TABLE` | `DELETE` |
|---|---|---|
| Before | 10 of 12, in up to 7.8 s | 0 of 12 |
| The others time out after 400 ms, and the `DELETE` has priority | 12 of 12, in up to 1.1 s | 8 of 12 |
| It also has the longer timeout while it outranks its blockers | | 10 of 12 |
| It always has the longer timeout | | 12 of 12 |

The last step was a surprise. Bookings that began earlier, and that the statement makes abort, retry with a higher rank. Ranking
whole-table writes above all retries, like schema changes, would let a series of them starve the bookings.

A range that is large but not the whole table, and a shared lock on a whole table, still get priority only as a retry.
