# BUG-62: retries starve through a pool, or after pg_current_xact_id()

**Found by** an independent tester (a model).

**How it showed.** Beside four clients of one row, a booking with an identity key had no commit in 118 to 276 attempts over 35 s. It began with
`pg_current_xact_id()`, or used another connection for each retry. The simulation had shown the second case in 7 of 24,360 seeds, and commit d4708e2 then
narrowed the promise instead of fixing it. With 400 clients on 60 rows, bookings took up to 42 s with their retries. A large range update or `LOCK IN SHARE MODE`
usually loses its first attempt under load.

**Cause.** From reading: `RetryTracker` recognizes a retry by its keys, which an identity column changes, or by its first statement on the same connection.
`claim_by_first_round()` skips the second rule if the first round has no operation. A reconnecting client with constant keys also starved beside 400 others; that was not traced.

**Open.** No fix was attempted yet.

**Tests.** The two tests of bookings in `tests/regression/test_retry_starvation.py`, expected to fail. The mark is not strict: an attempt can commit if machine load stalls the other clients.
