# BUG-67: parsing and planning were unbounded, and blocked other sessions

Found by an independent tester (a model). 800 repeated keys beside `ROLLUP` took minutes, and so did 50,000 assignments to one
array. 14 inlined triggers took 5 s and 3.5 GB. 240,000 `OR` conditions blocked the thread's other sessions for 2 s.

## Cause

Three loops copied a growing expression. Only the binder had checkpoints, and only a message above 16 KiB used them to yield,
so a short query over large views did not. libpg_query has no checkpoints.

## Fix

- A repeated group key is wrapped once, and plain keys join the grouping sets last. Element assignments obey
  `max_expression_depth`. An inlined trigger has a size limit. Named windows, and the text of views and routines, are limited.
- The walks over expressions are checkpoints, so rewriting and compiling yield and can be canceled.
- Planning that exceeds 50 ms is abandoned, and repeated in slices. Running every statement on a fiber was rejected, because
  short statements would pay for it.
- A worker parses any text above 64 KiB.
- `PREPARE`, `EXECUTE` and its arguments, `DECLARE`, `COPY`, Describe, Execute and a routine's rebinding first planned without slices.
  They now all go through `Session::run_planning_step()`.
- A schema change binds at many points between its rounds, so `PendingStatement` runs each of its resumptions in slices. A cancel unwinds
  the fiber. Throwing an `Error` at the checkpoint was rejected: code that binds stored definitions takes one to mean an invalid definition.

## Cost

A statement that needs over 50 ms to plan loses those 50 ms, and 1 ms for each slice.

## Tests

`tests/cluster/sql/test_binder_limits.py`, `test_nested_definitions.py` and `test_long_planning.py`.
