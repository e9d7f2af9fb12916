# BUG-17: a snapshot read returned another row's values

Found by an independent tester (a model).

**How it showed.** A `READ ONLY DEFERRABLE` transaction read a row that nobody wrote twice, and the second time got the values of a deleted row.

**Cause.** Writes grow from the start of a write buffer and cached rows from its end, and a row's offset tells which it is. When the two met
exactly, the last cached row had the offset of the last write's empty value, so the lookup followed that write's earlier version.

**Fix.** One byte always separates the two parts.

**Cost.** One byte for each buffer.

**Tests.** `tests/cluster/storage/test_full_write_buffer.py`; `WriteBufferTest.CachedRowThatFillsTheBufferIsNotAWrite`.
