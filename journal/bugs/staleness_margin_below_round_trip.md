# COR-2: on long links, a read was older than `interlock.max_staleness`

**Found by** an independent tester (a model), on release 0.4.0.

**How it showed.** With sites 900 ms apart and a limit of 350 ms, a read lacked a write that was acknowledged 453 ms earlier.

**Cause.** A stale read takes a site's clock at the start of its limit as its oldest timestamp. That clock reaches a commit's timestamp only with the coordinator's next message. The margin for that was a constant 250 ms.

**Fix.** The leader computes the margin as its longest round trip plus one message interval, and sends it with each read position. It is the whole round trip, because the coordinator and the mirrored site can both be other sites.
A reachable site that is not measured yet counts as 1 s.

The margin rests on measured round trips, so it lags behind a link that has just become slower. Treating every commit with an earlier vote as uncertain would need no margin,
but only where the reader knows each site's own clock. The leader's choice for unmirrored rows does not. That was not built.

**Cost.** None up to 150 ms. Beyond it, a limit below the round trip plus 100 ms gives current reads.

**Test.** `test_limit_holds_beyond_a_round_trip_of_500_ms` in `tests/cluster/mirrors/test_staleness_limit.py`.
