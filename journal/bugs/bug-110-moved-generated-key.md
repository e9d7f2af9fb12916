# BUG-110: a row with a generated global key could not move

**Found by** a generator of schemas, during [the unreleased work](../unreleased_work.md).

**How it showed.** A routine got 23505 at a write that followed `UPDATE badges SET site = site + 1`, if a generated column was a global key.

**Cause.** Only a site knows a generated value, so the new site reported the moved row's insert as a second change, and its entry was inserted twice.

**Fix.** The gateway ignores the reports of the inserts that complete a move. The old site has already reported the whole new row.

**Cost.** None.

**Tests.** `tests/cluster/sql/statements/statement_end.sql`, and `tests/cluster/harness/schema_generator.py`.
