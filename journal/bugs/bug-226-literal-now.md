# BUG-226: 'now' in a view or default argument was the year 2000

**Found by** clang-tidy, as a narrowing conversion. No release has it.

**How it showed.** A view of `'now'::timestamptz` returned 2000-01-01.

**Cause.** `Environment` gained a `bool` before its timestamp, and `make_nested()` initialized the fields by position.

**Fix.** The initializer names its fields (27df1aa).

**Test.** `test_literal_now_keeps_the_time_of_its_definition` in `tests/cluster/routines/test_stored_definitions.py`.
