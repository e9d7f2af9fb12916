# OPS-1: a retirement discarded the rows that `restore-site` had brought back

An independent tester (a model) lost the source and the target of `remove-site --move-to` after the rows had moved, and restored both from an earlier backup.
The site then retired with its rows, and a table without a site column was empty.

`close_site` trusted an earlier step's finding that the site was empty. The recovery saw nothing to save, because a moved table kept its key space.

Now the recovery moves every row of a drained site to `recovered_*`, and treats a lost move of a table as a lost rewrite. `close_site` reads the tables as empty in its own transaction.
My first plan was only that read, with a return to moving rows. It breaks the commoner case in which only the source is restored: the target has the rows already, so the move
fails on their keys, or doubles the rows of a table without one, and the removal can no longer be canceled.

Cost: one more scan of each table at the end of a retirement. A `recovered_*` table of over 48 MiB holds up the retirement until it is dropped.
The test is `test_restored_rows_of_a_drained_site_are_saved`.
