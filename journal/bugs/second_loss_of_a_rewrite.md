# A site that lost the same rewrite twice kept index entries of its old rows

A recovery gives the old rows of a lost rewrite to a table `recovered_*`, and erases their entries from the indexes that both forms share.
If the site then returned to the same old disk, the next recovery found that table, took the rows as handled, and skipped the erasure too.
The search for a planted defect found it, at seed 1008 of `simulate --forced-recovery`. The erasure now follows every loss of the rewrite.
