# BUG-225: a test's result depended on the files that its worker ran before

**Found by** CI, which refused 27df1aa.

**How it showed.** The PostgreSQL control of `test_jdbc_output[updatable_result]` failed once with "No eligible primary or unique key found for table wagons".

**Cause.** The `postgresql` fixture lived as long as a pytest worker, and files are assigned to workers by timing. JDBC looks a table's key up in every schema,
and an earlier file had left another `wagons`. A file that creates `wagons (site, n)` reproduces the failure every time.

**Fix.** The `postgresql` and `cluster` fixtures end with each file, so no file sees another's state. That reproduction then passes.

**Cost.** One more server start in each of 66 files.
