# GRD-11: waiting notifications were outside every memory budget

**Found by** an independent tester (a model).

**How it showed.** 60 listeners in open transactions held 2.9 GB, and 400 listeners of one channel 3.1 GB for 30 MiB of notifications.

**Cause.** Only each session had a limit, and it counted the text but not the queue.

**Fix.** Listeners share batches, which count toward the memory of connections. When that is short, a session with over 256 KiB waiting loses its queue, and its connection ends with 53200.

**Tests.** `test_waiting_notifications_count_toward_the_memory_of_connections` in `test_listener_limits.py`.
