# BUG-237: a recovered table keeps a dropped enum

**Found by** an independent tester (a model), in the fix of BUG-208. Release 0.3.0 deleted these rows, which was worse.

**How it showed.** A forced recovery lost `DROP TABLE` and `DROP TYPE`. The column of `recovered_*` had a type that no longer existed, and `pg_dump` wrote it without a type and exited with 0.

An `INSERT` into a recovered table without a primary key also gave 23505.

**Cause.** `make_recovered_table()` kept a column's type if the newest catalog lacked it. It also dropped the default of the hidden key, and `NOT NULL` of key columns.

**Fix.** Such a column gets a copy of the enum, `recovered_*_type_N`, with a new OID. The old name may be taken. The repair drops the copy with a table that it has converted. Key columns keep their default and `NOT NULL`.
Converting the values to `text` was rejected: it copies every row, and changes the order of a key.

**Cost.** An operator drops the type after the table.

**Tests.** `tests/cluster/recovery/test_recovered_tables.py`, and `test_repair_repeats_a_conversion_from_a_dropped_enum` in `test_forced_recovery_rows.py`.
