# BUG-55: examples/replicate.py stopped or diverged after schema changes

**Found by.** An independent tester (a model).

**Symptom.** It hung after a replaced primary key or a type change, refused `bpchar` values, and flattened enum arrays.

**Cause.** It added the row id only to new tables, used casts that PostgreSQL lacks, kept a default across a type
change, renamed labels with `unnest`, and waited for the feed after an error. The feed called `bpchar` `character`,
which means `character(1)`.

**Fix.** It follows `has_row_id`, converts through text without a default, edits an array's text, and ends the feed on
an error. The feed prints `bpchar`.

**Cost.** None.

**Tests.** tests/cluster/backup/test_replicate_example.py and test_replicate_schema_changes.py.
