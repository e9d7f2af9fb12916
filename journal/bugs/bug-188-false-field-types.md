# BUG-188: a record's field got a modifier or domain that its expression lacks

**Found by** an independent tester (a model), as a regression of the fix of [BUG-186](bug-186-lost-type-modifiers.md).

**How it showed.** After `SELECT lag(price) OVER () AS x INTO r`, `r.x := 12.3456` stored 12.3. `weight::integer` kept its domain. `SELECT * INTO` a row variable
gave 23502 for a function's row of NULLs. Seven records, each with three layouts that differed in a modifier, gave 54001.

**Cause.** An expression's modifier describes its values, and polymorphic functions pass it on. The domain came only from a scan, and a cast to the base type leaves no node.
Each modifier had its own variable, so each read needed a variant.

**Fix.** `sql/bind/column_origins.h` traces an output to its source under PostgreSQL's rules, and a routine's select list keeps the casts that matter.
A field's variable has the base type. Only an assignment to the field, or a copy into another record, distinguishes layouts by modifier and domain.

**Remainder.** A field has no domain if its value passes `CASE`, `COALESCE`, `VALUES` or a window function, whose arguments may have lost a cast ([BUG-194](bug-194-unchecked-fields.md)).

**Cost.** Binding parses a called routine's definition once more if a record receives its result.

**Tests.** `tests/cluster/routines/test_record_field_types.py`.

**Failed attempt.** Casts were first kept in any statement that calls a routine, which hid a cast's domain from `CREATE TABLE AS`.
