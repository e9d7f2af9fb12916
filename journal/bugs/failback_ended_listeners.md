# REG-8: a failback disconnected the listeners of other sites

**Found by** an independent tester (a model).

**How it showed.** After `move-site` to a node that had just been rebuilt, idle listeners got 08006, in 5 of 6 failbacks.

**Cause.** A snapshot emptied the node's notifications. An idle listener's position is up to 1 s old, so it could precede the snapshot of the new leader.

**Fix.** Since cluster version 6 a checkpoint has the last 256 KiB of notifications, and the last 16 terms. A restore removes them.

**Cost.** Up to 256 KiB more in each checkpoint of a site that has sent notifications. A listener that is further behind such a leader still gets 08006.

**Tests.** `test_listener_outlasts_a_failback_to_a_rebuilt_node`, and `tests/unit/site/notification_log_test.cc`.
