# BUG-189: inserts into one audit table took rounds for each row

**Found by** an independent tester (a model), as a regression of the fix of [BUG-41](bug-41-routine-misses-earlier-rows.md).

**How it showed.** `WITH changed AS (UPDATE seats ...) INSERT INTO audit SELECT * FROM changed` got 40001 for 300 remote rows, if a trigger of `seats` also inserted into `audit`.

**Cause.** Any two writes of one table counted as dependent, so the UPDATE wrote each row in its own round.

**Fix.** Two INSERTs without `ON CONFLICT` make no write stream, unless the table references itself or the routine has an exception handler.

**Cost.** Their rows take serial values in another order than in PostgreSQL, as in 0.3.0.

**Tests.** `tests/cluster/sql/test_with_query_rounds.py`.
