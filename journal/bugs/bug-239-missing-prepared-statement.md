# BUG-239: pgbench got "prepared statement does not exist" during a fault

**Found by** the history checker, once: `tools/check_history local DIRECTORY --sites 3 --seconds 90 --booking-clients 50 --rows-per-site 50000 --upgrade-from` a build of b6757cc.

**How it showed.** One booking client of an upgraded node ended with that error. Its process ran across a pause of that node's site. No data was lost or wrong.

**Cause.** Since the fix of [BUG-13](bug-13-outdated-catalog.md), a Parse confirms the catalog. It got 40001 if that took over 4 s, or if it named an object whose change was in doubt.
`pgbench` ignores the result of `PQprepare()` and binds the statement. 0.3.0 did not have the bug. The run's log did not keep the Parse error, so the cause comes from
pausing a site during a Parse, which gives the error every time.

**Fix.** A Parse that is alone in its batch succeeds after a retryable error, without a plan. Its first Bind, Describe or `EXECUTE` confirms the catalog and plans it,
and reports any error but one of syntax. A Parse still gets 40001 if it declares an enum's OID, which is resolved only once, or names something unknown while a change is in doubt.

**Rejected.** Planning on the unconfirmed catalog would fix outdated parameter types, which is BUG-13. Waiting for the site would have no deadline.

**Test.** `tests/cluster/clients/test_prepare_during_fault.py`. Both cases fail without the fix. The run that showed it has no anomaly with the fix.
