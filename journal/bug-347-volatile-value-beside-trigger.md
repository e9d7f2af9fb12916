# BUG-347: an upsert of a volatile value got 0A000 beside a trigger

**Found by** an independent tester (a model). The fix of BUG-194 caused it.

**How it showed.** `DO UPDATE SET token = gen_random_uuid()` was refused beside `NEW.token := lower(NEW.token)`, for a domain's column. A plain `UPDATE` took another round.

**Cause.** The domain's check would have evaluated the volatile value again, so the trigger was not inlined.

**Fix.** Such a check is omitted if it tests the value that the last trigger returns, because the write checks the stored row.

**Open.** An upsert omits the other checks of a volatile value too, which undoes BUG-194's fix for that case. A site's expression cannot name a value to use it twice, and an upsert cannot call
a trigger, so the alternative is to refuse a statement that worked. An invalid value that a later assignment replaces goes unnoticed.

**Tests.** The `volatile_value` tests in `tests/regression/test_domain_copies.py`. `test_trigger_checks_replaced_volatile_value[upsert]` is expected to fail.
