# BUG-325: ON CONFLICT used only the first inferred index

**Found by** an independent tester (a model).

**How it showed.** With a partial and a whole unique index on `k`, `ON CONFLICT (k) WHERE a > 0 DO NOTHING` got 23505 from the whole one.

**Cause.** PostgreSQL uses every inferred index. `find_arbiter()` returned the first.

**Fix.** Inferred indexes have equal keys, so one that covers the rows of the others finds all their conflicts. The binder chooses it.

**Still open.** Of two partial indexes with unrelated predicates, only one is used, and a conflict in the other gets 23505. A fix needs several arbiters in the
program that sites receive, and in the batching of upserts on global keys. It was not attempted.

**Test.** `test_arbiter_covers_the_rows_of_other_inferred_indexes` in `test_minor_sql_differences.py`. `incomparable_arbiters` in `test_open_sql_differences.py` is expected to fail.
