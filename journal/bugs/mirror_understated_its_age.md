# HIS-1: after a pause, a mirror served reads older than `interlock.max_staleness`

**Found by** an independent tester (a model), on release 0.4.0.

**How it showed.** A follower subscribed again and was paused for 8 s. Afterwards a read with a limit of 7 s lacked a write from before the pause.

**Cause.** The reader dated a batch by the time that the source echoes, plus half of the least round trip. The only batches of the new subscription had waited in the socket, so that half was 4 s.

**Fix.** Stale reads use the echoed time alone, which is a bound. The estimate with half a round trip remains for `lag_ms` and for the decision to speculate. A new subscription starts from the previous one's round trip,
or from the supported maximum of 1 s, so batches that have waited cannot raise it for 10 s.

**Cost.** A mirror counts as one one-way delay older for stale reads.

**Test.** `test_follower_keeps_the_limit_after_a_pause` in `tests/cluster/mirrors/test_staleness_limit.py`.
