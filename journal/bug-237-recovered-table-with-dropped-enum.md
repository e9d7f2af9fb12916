# BUG-237: a recovered table keeps a dropped enum

**Found by** an independent tester (a model), in the fix of BUG-208. Release 0.3.0 deleted these rows, which was worse.

**How it showed.** A forced recovery lost `DROP TABLE` and `DROP TYPE`. The column of `recovered_*` had a type that no longer existed, and `pg_dump` wrote it without a type and exited with 0.

**Cause.** `make_recovered_table()` keeps a column's type if the newest catalog lacks it.

**Open.** No fix was attempted yet. It must convert the values to their labels, or keep the type.

**Test.** `test_dump_restores_after_a_lost_drop[dropped_enum]` in `tests/regression/test_open_dump_defects.py`, expected to fail.
