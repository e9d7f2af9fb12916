# BUG-437: a long read used a view that a block had dropped and created again

**Found by** an independent tester (a model). 0.3.0 has it too.

**How it showed.** After an acknowledged `DO` block with `DROP VIEW` and `CREATE VIEW` of one name, a long read at another site read the old view, whose grants had ended.

**Cause.** The fix of BUG-405 compared only the names before and after the block.

**Fix.** It also compares the owner and grants of each view and routine. The cost is that of BUG-405.

**Open.** A long read keeps the definitions of its snapshot, so it reads a column that `CREATE OR REPLACE VIEW` has masked or `DROP COLUMN` has removed, while its grants last. PostgreSQL does not.
Refusing it would end reports at each such change, which they are promised to survive. No fix was tried.

**Tests.** `test_long_read_at_other_site_cannot_use_recreated_view` in `tests/cluster/access/test_long_read_privileges.py`. `test_long_read_cannot_read_masked_column` shows the remainder.
