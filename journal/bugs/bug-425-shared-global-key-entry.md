# BUG-425: the deletion of a duplicate removes the entry that two rows share

**Left open in 0.3.1.** Found by the developer (a model) of BUG-84's last fix, under load, and reproduced by another.

**How it shows.** Site 2's rows are deleted, and rows at site 1 take their values of a global key. Site 2 is forced from a disk without these commits, so it has its rows again.
After the repair, a lookup by the key returns one of the two rows. After the deletion of either, it returns none, and an `INSERT` of the value is accepted. With no lost commit, every lookup is right.

**Cause.** An entry table has the key's values as its primary key, so it names one site for each value. `write_differences()` omits the second entry, with `ON CONFLICT DO NOTHING`, and logs nothing.
A `DELETE` removes the entry by the values, whichever site it names.

**Why it stayed open.** No fix was written. These were considered:

| Option | Objection |
|---|---|
| A `DELETE` removes only an entry that names its row's site | The entries named either site, about half each. Deleting the named row would still hide the other |
| The repair deletes one of the rows | A row that a lost `UPDATE` brought back has no other version, and foreign keys may refer to either row |
| The key stays suspended while it has duplicates | The statements that remove them need the entries, and get 40001 too |
| Entries that name several sites | It changes the format, and every lookup by a global key |
| The repair logs the values | It corrects no answer, and adds work to a comparison that must fit a deadline. The manual's query lists them |

**Workaround.** "Duplicates of a global key" in docs/operations.md.

**Tests.** In `tests/cluster/recovery/test_forced_recovery_duplicates.py`, `test_global_key_finds_a_row_after_the_deletion_of_its_duplicate[lost]` was expected to fail in 0.3.1. The other two tests run the workarounds.

**Closed since** by [the recovery job](../recovery_job.md), which makes such a key invalid, so that reads ask every site.
