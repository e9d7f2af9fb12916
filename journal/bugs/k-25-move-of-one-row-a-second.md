# K-25: with `voters`, `remove-site --move-to` moved one row a second

The check of release 0.4.0 (by a model) found it. A batch was halved whenever it took over 1 s, and with `voters` at distant sites the round trips of any batch take longer.

The first batch of a table now has one row, and so measures those round trips. A batch grows while it takes at most 1 s more than the shortest. Cost: one more step for each table, and locks that are held for up to 1 s longer
than the round trips. The test is `test_batches_of_a_move_grow_although_each_takes_over_a_second`.
