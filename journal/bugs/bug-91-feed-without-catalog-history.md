# BUG-91: a resumed feed misreported schema changes of cluster version 2

**Found by.** An independent tester (a model).

**Symptom.** A TRUNCATE or DROP TABLE made while the feed was stopped was omitted, and a rename had the wrong
`previous_name`.

**Cause.** Version 2 stores no earlier definitions, so the feed compared each change with its own result.

**Fix.** The feed fails at a change of a table that it could not roll back, and asks for a new scan. It cannot print the
change: the earlier name and columns are in neither the catalog nor the log after the cursor.

The first fix still printed the rows before that change, with its names. Now, if any catalog version after the cursor lacks a history row, the feed first reads the
log up to the current version without printing. Holding the output back instead would need unbounded memory.

**Cost.** Such a copy must be made again. A feed that resumes across a change without a history row, such as `CREATE ROLE`, reads that part of the log twice.

**Tests.** tests/unit/cli/change_encoder_test.cc, and `test_feed_prints_no_row_with_names_of_a_later_change`. `test_feed_resumes_across_a_truncation_at_cluster_version_2` in tests/cluster/backup/test_feed_resume.py was expected to fail in 0.3.1.

**Why it cannot resume.** Take two clusters of version 2 whose table had different column names at the cursor, and was then renamed to the same one.
The change logs only the new descriptor, and overwrites the old one. The cursor has only positions, and the log before it may be truncated. So both give the
feed the same input, and the right lines before the change differ. No program can print both.
