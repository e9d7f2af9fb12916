# BUG-437: a long read used a view that a block had dropped and created again

**Found by** an independent tester (a model). 0.3.0 has it too.

**How it showed.** After an acknowledged `DO` block with `DROP VIEW` and `CREATE VIEW` of one name, a long read at another site read the old view, whose grants had ended.

**Cause.** The fix of BUG-405 compared only the names before and after the block.

**Fix.** It also compares the owner and grants of each view and routine. The cost is that of BUG-405.

**The remainder.** A long read keeps the definitions of its snapshot, so it read a column that `CREATE OR REPLACE VIEW` had masked or `DROP COLUMN` had removed, while its grants lasted.
A replaced masking function or `SECURITY DEFINER` routine did the same.

| Option | Result |
|---|---|
| Refuse every changed definition | Ends reports at each migration, which they are promised to survive |
| Plan with the current view over the snapshot's tables | The view may need columns that the snapshot lacks, and two statements of one read would disagree |
| **Refuse only what can disclose something** | A dropped column gets 40001, like a dropped table. A plan with a replaced view or routine may not borrow an owner's privileges. A repeated `CREATE OR REPLACE` of the same text does not count |

Such changes are now acknowledged like a `REVOKE`, after each node has reloaded its catalog.

**Tests.** `tests/cluster/access/test_long_read_privileges.py`.
