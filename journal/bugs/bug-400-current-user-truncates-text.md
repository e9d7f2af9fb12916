# BUG-400: after an upgrade, definitions with `current_user` cut text to 63 bytes

**Found by** an independent tester (a model). The first fix of [BUG-340](bug-340-cast-of-current-user.md) caused it, and was never released.

**How it showed.** A trigger of 0.3.0 with `NEW.author := coalesce(NEW.author, current_user)` cut a stored value of 100 characters. Views with `CASE` or `UNION` did too.
`RETURN QUERY SELECT current_user` failed for a `text` result, and `varchar_key = current_user` scanned the table.

**Cause.** `current_user`, `session_user` and `current_database()` had become `name`, which those constructs give to their result, as in PostgreSQL.

**Fix.** They return `text`, as in 0.3.0. As a direct argument, they count as `name` in the choice between a routine and `pg_catalog`. A text that uses one follows BUG-340's rule for
system tables, so that `text(x)` of a copy is a cast too.

**Rejected without a trial.** Using `text` only in definitions of 0.3.0 would still cut values after a dump and restore, and in the statements of existing programs.

**Cost.** `pg_typeof(current_user)` differs from PostgreSQL's. Beside these functions, a routine `text(text)` needs its schema. For a copy of their value, only the names of string types
are casts. [BUG-436](bug-436-copy-of-current-user.md) covers the other calls.

**Tests.** `test_current_user_does_not_truncate_other_text`, `test_varchar_key_is_used_for_current_user` and `test_cast_of_copied_name_is_not_captured` in `tests/cluster/access/test_captured_calls.py`.
An independent tester (a model) counts the cast in place of a routine as a wrong result, so `test_routine_named_text_is_called_beside_current_user` was expected to fail in 0.3.1.

**Later.** In 0.4.0 these functions return `name`, and only older definitions keep `text`: see [binder versions](../binder_versions.md). The tests of old definitions are in `test_upgraded_routines.py`.
