# BUG-327: TypeORM and Rails misread the catalog

**Found by** an independent tester (a model).

| Framework | How it showed | Cause | Fix |
|---|---|---|---|
| TypeORM | With an enum array column, each `synchronize()` after the first got 42704 | `regtype` did not know the name `_e` that `pg_type` shows | It does |
| Rails | An interval's default was read as nil | `pg_get_expr()` ignored `IntervalStyle` | A constant default follows it |

Constants in other expressions keep the style `postgres`, and timestamps are printed in UTC with their offset. Both denote the same values.

**Test.** `test_regtype_accepts_the_name_of_an_enum_array` and `test_constant_default_follows_interval_style` in `test_edge_cases.py`. They send SQL, and do not run the frameworks.
