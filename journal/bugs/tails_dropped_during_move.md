# The witnesses dropped entries that no standby had, during `move-site` (SUR-4)

An independent tester (a model) found a protected site that could not be taken over, in 3 of 9 attempts. During a move the current voters are the target's learners, so the leader took its own followers for the standby.

The tails, the backpressure and `is_protected` now use the durable indexes of the nodes outside the leader's region. It has no cost.
The test is `test_witnesses_keep_the_entries_that_no_standby_has_while_a_move_waits`.
