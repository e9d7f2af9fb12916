# `remove-site` was not refused under survival `standby`

**Found by** the test of the procedure that the refusal names. The removal started, and every other change of the topology was then refused, `set-survival none` included.

**Cause.** The refusal was a rule of `validate_topology()`, which `remove_site()` and `abandon_site()` do not call.

**Fix.** `add_site()` and `remove_site()` refuse the change itself. A forced removal stays possible, because a site that is lost with its standby blocks every other takeover.
If it leaves two sites, they report that they are unprotected, and the mode can be turned off.

**Test.** `test_standby.py`.
