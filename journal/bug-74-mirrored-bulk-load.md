# BUG-74: a bulk load into a mirrored table can move leaders

**Found by** a developer (a model), in [a measurement of mirrors](mirrors_on_every_node.md).

**How it showed.** At 32 sites of 3 nodes, the load saturated the network, leaders moved, and the tables stayed incomplete.

**Cause.** The change stream has no rate limit, so heartbeats were late.

**Open.** No fix was attempted yet.

**Tests.** None. It needs a saturated network, and the proxy of a local cluster models neither bandwidth nor congestion.
