# PUB-7: west of UTC, a row with a `timestamp` expired hours early

**Found by** an independent tester (a model), with `created_at timestamp DEFAULT now()` in Chicago's zone.

**Cause.** A `timestamp` or `date` holds its writer's wall time, and expiry compared it with the time in UTC.

| Option | Result |
|---|---|
| Require `timestamptz` | Stored tables need another rule anyway, and their dumps would not restore. An implicit cast, as in `coalesce(renewed_at, created_at)`, passes that test and has the same bug |
| Store the zone of the definition | Writers can have other zones, and stored tables have none |
| **Wait until the time has passed in every zone** | One rule for stored and new tables, and for `ALTER COLUMN TYPE` |

**Cost.** Such rows expire 12 hours later than before, of which the definition warns. `AT TIME ZONE` is exact. A text without an offset that is cast to `timestamptz` still counts as UTC, because most texts have one.

**Test.** `test_row_expiry.py`.

The first fix missed a cast of an array, as in `(deadlines::timestamptz[])[1]`, which another independent tester (a model) found. The element type now decides.
