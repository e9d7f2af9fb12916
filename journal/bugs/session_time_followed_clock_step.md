# COR-6: a session's time decreased when its node's clock was stepped back

**Found by** an independent tester (a model).

**Cause.** The session's lower bound covered the times that sites had used for it, but not those of its own node.

**Fix.** Each reading raises the bound. After a step back, an open session's time stands still until the clock has caught up.

**Test.** `test_session_time_never_decreases` in `test_stepped_clocks.py`.
