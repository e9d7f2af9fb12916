# BUG-239: pgbench got "prepared statement does not exist" during a fault

**Found by** the history checker, once: `tools/check_history local DIRECTORY --sites 3 --seconds 90 --booking-clients 50 --rows-per-site 50000 --upgrade-from` a build of b6757cc.
The same run from e16a5e8, and one at 8 sites without an upgrade, had no anomaly.

**How it showed.** One booking client of an upgraded node ended with that error. Its process ran across a pause of that node's site. No data was lost or wrong.

**Cause.** Not traced. Suspected: since the fix of [BUG-13](bug-13-outdated-catalog.md) a Parse confirms the catalog, so it can get 40001. `pgbench` does not repeat a failed Parse, and then binds the statement.

**Open.** No fix was attempted yet, and there is no test.
