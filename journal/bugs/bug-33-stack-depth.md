# BUG-33: nested views or routines crashed the node

Found by an independent tester (a model). 23 views, each with 280 additions around a subquery of the next, overflowed
the binder's stack. A review found the same in a chain of named windows and in many assignments to one array.

## Cause

The limits on depth applied to each definition, and so multiplied. Only operators at a gateway checked the stack.

## Fix

`check_stack_depth()` works on any thread or fiber, and gives 54001 once half of the stack is used. The binder, the
walks over plans, pushdown, compilation and operators call it, at sites too. Recursions over one expression, and
destructors, stay within the other half through `max_expression_depth` and the limit of 1,000 subqueries.

One counter of levels was rejected: frames differ several times in size between passes, and under sanitizers.

## Cost

One call for each start of an operator. A large statement is prepared on a stack of 8 MiB, so that it has the limit of a
small one. One `UPDATE` can assign about 400 elements of one array.

## Tests

`tests/cluster/limits/test_nested_definitions.py`, `test_binder_limits.py` and `test_recursion_depth.py`.
