# BUG-292: the send window stays at 32 KiB after the round trip grows (open)

**Found by** a developer (a model), as a lead. It was reproduced in a unit test, not in a cluster.

**How it showed.** After the round trip grows from 20 to 200 ms, a connection for changes or copies that always has data sends 32 KiB a round trip for 5 to 10 minutes. Mirrors then lag.

**Cause.** `SendWindow` takes any time above the minimum of the last two periods of 5 minutes for queueing, and cannot tell it from a longer route.

**Open.** Two fixes were considered, and neither was built. Adopting the round trip after some seconds at the smallest window would let connections that share a bottleneck raise
each other's minimum in turn, which brings back [BUG-74](bug-74-mirrored-bulk-load.md). Pausing one connection to measure does not drain the queue of the others.

**Tests** (in `tests/unit/net/send_window_test.cc`). `AdoptsALongerRouteWithinTenMinutes`; `AdoptsALongerRouteWithinAMinute` expects the failure.
