# GRD-9: `LISTEN` within its limit exhausted the leader's memory

**Found by** an independent tester (a model).

**How it showed.** Sessions listened to 1,000 channels each. The leader had 1.1 GB after 11 sessions, and 5.7 GB with 16 at a time.

**Cause.** Each new channel sent the thread's whole list to every site again, and a site keeps a superseded call for 1 s. A new call also made the thread ignore the answer to the last one, so a stream of new channels could starve all listeners.

**Fix.** A request names at most 4,096 hash buckets (cluster version 6), and new channels cause at most one call every 10 ms. An older call's answer stays valid until a `LISTEN` that it lacks has finished.
Subscriptions and unsent notifications count toward the memory of connections.

**Cost.** The first notification of a new channel can be 10 ms later. A gateway receives, and drops, the notifications of channels that share a bucket with its own.

**Tests.** `test_many_channels_take_little_memory` and `test_new_channels_neither_delay_nor_lose_notifications` in `test_listener_limits.py`.
