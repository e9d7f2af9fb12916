# BUG-438: a correlated `LIMIT ... SKIP LOCKED` with a condition on the clock never ended

**Found by** an independent tester (a model). Release 0.3.0 runs these queries.

**How it showed.** A `LATERAL` or scalar subquery with `expires_at > clock_timestamp() ... LIMIT 1 FOR UPDATE SKIP LOCKED` ran until its timeout.
Undoing a part of [BUG-359](bug-359-clock-before-lock-wait.md)'s fix cured that form, but not `clock_timestamp()::text <> id::text`.

**Cause.** If the gateway tests a condition, the plan claims each row separately. The read-ahead repeats its probes until their reads are in its memo. A claim has no entry there, so each probe submitted another.

**Fix.** A probe ends before the claim, which only the consumer submits.

**Cost.** Such claims take a round for each outer row.

**Test.** `test_correlated_claim_with_gateway_condition_ends` in `tests/cluster/sql/test_deadline_conditions.py`.
