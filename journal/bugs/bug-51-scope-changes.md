# BUG-51: a routine ignored a search path or role that was set while it ran

Found by an independent tester (a model). After `PERFORM set_config('search_path', 'north', true)`, an `UPDATE` changed the
table in `public`. After `set_config('role', ...)`, later statements kept the previous role's privileges. `$user` ignored
`SET ROLE`. The wrong answers are fixed; two uses are refused, so the bug is partly open.

## Cause

All statements of a routine are bound, and their privileges checked, before the calling statement starts. `$user` was the
user who logged in.

## Fix

`$user` is the current role. The binder records what each statement of a routine assumed (`ScopeAssumptions`), and predicts
the effect of each such `set_config()`. `ScopeTracker` verifies the names and privileges before the statement runs. If the
execution has had no effect yet, it is repeated with a plan for the observed values. So a computed or conditional path works
at the start of a routine, and a constant one, or a role, anywhere.

An independent tester (a model) found two needless 0A000 errors in the first version. It predicted that a change in a branch
runs, so a trigger failed whenever that branch was not taken. A change in a branch, a loop, a handler or a trigger with `WHEN`
is therefore predicted only within it. It also made every session function depend on the whole path; `may_use_search_path()`
exempts those that cannot. `tests/cluster/sql/test_conditional_evaluation.py` shows both.

## Open

After an effect, a constant change that an earlier `RETURN`, an error or a `WHERE` skips gets 0A000 if it would change a name.

A loop over several paths, and a computed path after a write, a sequence call, a row or a notice, or in a cursor,
get 0A000 if a name would
change. Two designs for them were considered and not built:

- Binding each statement when it runs. The calling statement's plan depends on the tables that its routines write, so it
  could then see its own writes.
- A copy of each statement for each path. A loop over hundreds of tenants exceeds the limit of 1,000 statements.

One setting for "the path that was last set" was rejected too: a caller's change would have reached a `SECURITY DEFINER`
routine that only might change its own. Each routine with its own path has a frame.

## Cost

A statement whose routine changes the path or role is planned again for each such call that runs, at every execution, and its
reads before that call are repeated. Other statements only record their routines' names while they are bound.

## Tests

`tests/cluster/sql/test_name_resolution.py` and `test_scope_changes.py`. `test_loop_over_search_paths` is expected to fail.
