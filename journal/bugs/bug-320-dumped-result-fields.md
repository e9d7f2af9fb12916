# BUG-320: a dumped view read another column of a function's rows

**Found by** an independent tester (a model).

**How it showed.** A view had `(list_people()).name`, or `p.name FROM ROWS FROM (list_people(), ...) p`. The column was renamed, and another took its name.
The view returned the old column, and its restored dump the other one.

**Cause.** `NameRewriter` restored old column names only for a single function in `FROM`.

**Fix.** The aliases of a range cover the concatenated columns of all its functions, and its ordinality. A field gets its column's current name,
and an output that takes its name from the field gets an alias.

**Failed attempt.** The first version also gave that alias to a parameter's default, which is parsed as an output.

**Test.** `test_dumped_definitions.py`: the views with `ROWS FROM` or a field, and `result_field_in_routine`.
