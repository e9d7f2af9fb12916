# BUG-56: import refused valid files

**Found by** an independent tester (a model).

**How it showed.** Any JSON object or quoted array element failed. So did a table that references itself, above one chunk.

**Cause.** Doubled quotes were unescaped only for text columns. Chunks committed concurrently, so a child could precede its parent.

**Fix.** Every field that is sent as written is unescaped. A table that references itself is imported by one job.

**Tests.** `tests/cluster/imports/test_import_resume.py`.
