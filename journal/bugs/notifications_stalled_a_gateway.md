# GRD-10: one transaction's notifications stalled a gateway thread

**Found by** an independent tester (a model).

**How it showed.** With 400 listeners and 50,000 notifications, `SELECT 1` waited 5 s.

**Cause.** One step queued each notification for each listener, and started a timer each time. A listener that did not read was also polled every 2 ms.

**Fix.** A page becomes one shared batch for each channel, and a session keeps only its positions in batches. Sessions write to their clients in turns, for 2 ms at a time. A full connection continues when it has drained.

**What remains.** A leader copies a transaction's notifications once for each gateway thread that listens, in one step. The limit of 8 MiB and the number of threads bound that.

**Tests.** `test_other_sessions_run_between_deliveries` and `test_listeners_of_a_channel_share_its_notifications` in `test_listener_limits.py`.
