# BUG-10: values of the wrong type or scale were stored

**Found by** two independent testers (models).

**How it showed.** `array_fill(ARRAY[0, 0], ARRAY[3])` stored arrays as integers, which stopped readers and the change feed. `prices || '{5}'` stored a number
without its column's scale, and 5 + 1 then gave 105.

**Cause.** `find_polymorphic_type()` accepted an array as an element type. It also ignored an untyped array, so the result had the other argument's modifier
and the assignment omitted its cast.

**Fix.** An array element gets 42704, and every polymorphic argument counts toward the modifier. The padding of `char(n)` moves into the values when the length is dropped.
Independently of the planner, a site refuses a value that does not fit its column.

**Tests.** `tests/cluster/sql/test_array_element_types.py`, `test_type_modifiers.py` and `tests/cluster/sql/statements/polymorphic_type.sql`.
