# BUG-241: `RENAME VALUE` changed the meaning of a view

**Found by** an independent tester (a model).

**How it showed.** After two renames, a view with `state = ANY ('{open}')` returned the rows of another label.

**Cause.** The check searched the definition's text for `'open'`. It missed arrays, dollar quotes, escapes and continued literals.

**Fix.** It tests each string constant of the parse tree, and its elements if it is an array, in views and routines.
The rename also prints the stored text of checks, defaults and index expressions again, which the change feed shows.

**Cost.** As before, a literal of another type that equals the label also prevents the rename.

**Tests.** `tests/cluster/schema/test_renamed_labels.py`.
