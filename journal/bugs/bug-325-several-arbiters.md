# BUG-325: ON CONFLICT used only the first inferred index

**Found by** an independent tester (a model).

**How it showed.** With a partial and a whole unique index on `k`, `ON CONFLICT (k) WHERE a > 0 DO NOTHING` got 23505 from the whole one.

**Cause.** PostgreSQL uses every inferred index. `find_arbiter()` returned the first.

**Fix.** Inferred indexes have equal keys, so one that covers the rows of the others finds all their conflicts. The binder chooses it.

If none covers the others, the program lists them all, and the first with a conflict applies, as in PostgreSQL. Before cluster version 4, a site gets only the first.

**Cost.** With several arbiters on global keys, `DO UPDATE` starts a new batch of rounds at each repeated key, or at each row if it may assign the key. It also does at each row if a trigger moves rows.

**A regression of that fix.** The gateway checks for a row that is written twice if the statement writes row by row, or has another write of the table. It knew which arbiter has the first conflict only for global keys. If the statement had written a row with the proposed key in a later arbiter,
it gave 21000 where PostgreSQL updates another row through an earlier one. It now reads the keys of the earlier arbiters before it fails. Only such a row costs that round, and starts a new batch.

**Tests.** `test_arbiter_covers_the_rows_of_other_inferred_indexes` in `test_edge_cases.py`, and `test_several_arbiters.py`. `test_first_local_arbiter_decides_beside_a_written_row` there shows the regression.
