# BUG-84: a repaired global key lacked the recovered site's entries

Found by an independent tester (a model).

## Symptom

After a site lost `ADD UNIQUE (code)`, lookups missed 20 of 40 rows, and duplicates of them were accepted.

## Cause

The repair rebuilt only the local index, and not the entry table.

## Fix

The repair's transaction fills every entry table that a site lacks.

Lost row writes also left older keys wrong: a surviving row lacked its entry, or a surviving entry its row. So after each forced recovery the site compares every global key with its
table, and writes only the differences. Emptying and refilling would exceed a transaction's 64 MiB. Until then the site also refuses the transactions of other sites, which could enter a duplicate.

If a third site is down, or the comparison fails, the site serves, and tries again. Reads used to miss rows in that time. Now the transaction that lets it serve suspends its entry tables,
by a suffix on their version rows. Every operation checks that row, so locked reads, writes, snapshots and mirrors all get 40001. A comparison removes the suffix at every site in its own transaction,
so two recovered sites do not block each other. The entries of the site's rows at the reachable sites are repaired without the missing one. Before it serves, the site also sends nothing to mirrors, and makes other sites' snapshot reads wait, for up to 5 s after its election.

The comparison used to end after 10 conflicts or missed deadlines, or at once if the differences exceeded 64 MiB, and lookups then missed rows. It now continues in ranges of the key's values, one transaction each,
which resumes the entries only for itself. A range shrinks to a quarter after a failure, and doubles after a success. Conflicts never end it.

Rejected: waiting for all sites would stop tables without a global key too. A check in the leader's memory would not cover mirrors.

## What remains

- After 10 failures of one range that are no conflicts, the site logs the key and ends the suspension, because its table would stay unusable. That takes locks that outlast 10 deadlines, or a table whose range cannot be read within one. No test shows it.
- A lost `DELETE` or `UPDATE` brings back a row whose entry may be at the missing site. That site does not know of the loss, and answers as the lost transaction left it, until the comparison. Another row may take the key; both stay, with one entry. Deleting either removes that entry, so lookups then miss the other (BUG-425).
  A site that was only cut off has no sign of the loss, so it could avoid this only by refusing every global key whenever another site is unreachable. Passing the news through third sites would narrow it, and was not attempted.
- A snapshot from between the forced recovery and the first repair, that reads the site afterwards, sees the unsuspended entries.
- Before cluster version 4 nothing is suspended, because an earlier release would never end it.

## Cost

The repair blocks the table for as long as the lost statement did. The comparison scans each such table and its entries twice, within one transaction's deadline.
With a million rows at two sites, four clients inserting and a busy machine, the site served 10.6 s after its restart (one run).
While a site is down, statements that need an entry at the recovered site fail, including its inserts with a global identity key.

## Tests

`test_repaired_global_key_has_all_rows` in tests/cluster/recovery/test_forced_recovery_repair.py, and the tests of global keys in test_forced_recovery_rows.py, of which `test_global_key_repair_exceeds_the_size_of_a_transaction` needs the ranges.
`test_returning_site_finds_a_row_whose_deletion_was_lost` there shows the second remainder, and was expected to fail in 0.3.1.
