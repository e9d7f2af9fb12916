# BUG-106: information_schema misspelled SET DEFAULT

**Found by** a developer (a model), during [the unreleased work](../unreleased_work.md).

**How it showed.** `update_rule` and `delete_rule` of `referential_constraints` had a line break and spaces between `SET` and `DEFAULT`.

**Cause.** A line of the view's text was wrapped inside a literal. No other system view has such a literal.

**Fix.** The line is wrapped elsewhere.

**Cost.** None.

**Tests.** `tests/cluster/sql/statements/foreign_key.sql`.
