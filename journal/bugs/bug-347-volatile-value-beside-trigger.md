# BUG-347: an upsert of a volatile value got 0A000 beside a trigger

**Found by** an independent tester (a model). The fix of BUG-194 caused it.

**How it showed.** `DO UPDATE SET token = gen_random_uuid()` was refused beside `NEW.token := lower(NEW.token)`, for a domain's column. A plain `UPDATE` took another round.

**Cause.** The domain's check would have evaluated the volatile value again, so the trigger was not inlined.

**Fix.** Such a check is omitted if it tests the value that the last trigger returns, because the write checks the stored row.

An upsert cannot call a trigger, and at first omitted the other checks of a volatile value too. It now evaluates the value once, in a `checked_let` expression that has the checks and the value's one use.
Before cluster version 4, the planner removes that expression with its checks.

**Rejected.** Checking a second draw of the value: a constraint that uses `VALUE` twice could fail for a valid value, and the stored draw would go unchecked.

**Still open.** An upsert omits the check of a replaced value if it needs two volatile values of the statement, or one and a subquery. The stored row is still checked. The two values may belong to different columns, and a `checked_let` binds one value within one column's expression.
A fix needs values that all assignments of a program share. It was not attempted.

**Tests.** The `volatile_value` tests in `tests/cluster/sql/test_domain_copies.py`. The case `upsert` of `test_trigger_checks_replaced_sum_of_volatile_values` was expected to fail in 0.3.1.

**Closed since.** An upsert that would omit a check gets 0A000.
