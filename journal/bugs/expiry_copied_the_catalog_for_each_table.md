# GRD-8: row expiry needed memory in the square of the number of tables

**Found by** an independent tester (a model): an idle leader with 2,000 expiring tables reached 4 GiB.

**Cause.** All passes started at once, and each copied the catalog to name its table's hidden columns.

**Fix.** The passes of a database share one copy, and start in groups of 50. A bound on concurrent passes was rejected, because a few endless triggers would then stop all expiry.

With 1,500 tables, the peak fell from 945 to 91 MiB.

**Test.** `test_background_work_limits.py`.
