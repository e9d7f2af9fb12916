# BUG-150: A statement wrote its own rows again

**Found by** an independent tester (a model). It includes the parts of BUG-03, BUG-04 and BUG-06 that had stayed open.

**How it showed.** A DELETE removed the rows that its WITH queries had deleted and inserted again. An unread WITH upsert overwrote the main
query's row instead of failing with 21000.

**Cause.** An UPDATE or DELETE recognized its statement's rows only by changed values. For an upsert the binder added comparisons with the WITH
queries that are read, which cannot cover the main query or an expression index.

**Fix.** A statement with several writes of one table keeps the keys of the written rows (`written_keys.h`). A later UPDATE or DELETE skips
them, and an upsert fails on them. That replaces the binder's comparisons and their refusal of partial and expression indexes. A row that
differs without such a key was changed by a routine, and gives 27000. If the statement also has an upsert of the table, that row is still
skipped, because an upsert does not report its rows' old keys.

An upsert row that inserts the key to which a trigger moves an earlier row gives 21000. The gateway finds that in the reported changes.
Ending the batch at each change of site was rejected: it would take two rounds for each row, only for an error code.

**Cost.** Such a statement holds the keys in memory, and takes up to one more round for each write.

**Tests.** `tests/cluster/sql/test_statement_own_writes.py` and `tests/cluster/sql/test_generated_writes.py`.
