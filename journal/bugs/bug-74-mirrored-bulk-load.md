# BUG-74: a bulk load into a mirrored table can move leaders

**Found by** a developer (a model), in [a measurement of mirrors](../mirrors_on_every_node.md).

**How it showed.** At 32 sites of 3 nodes, the load saturated the network, leaders moved, and the tables stayed incomplete.

**Cause.** Each reader could have 24 MiB in transit. Those bytes filled the bottleneck's queue, which the heartbeats' connections share.

**Fix.** The connections for changes and copies have a `SendWindow`. It shrinks while their round trip is 60 ms above its minimum, and grows while it is under 30 ms above.
The receiver acknowledges every 16 KiB of them. It announces that with an acknowledgement of 0 bytes, because 0.3.0 acknowledges every 300 ms, which would look like congestion.

| Option | Why not |
|---|---|
| A smaller limit on unconsumed batches | One log entry is one batch, and can have 64 MiB |
| A fixed rate | No value suits both a slow WAN and a fast one |
| The kernel's round-trip time | It does not see a queue behind a proxy or a tunnel that ends TCP |

**Cost.** A burst starts with 256 KiB a round trip, and doubles. A receiver whose thread is busy slows its stream too.

**Tests.** `tests/cluster/mirrors/test_mirror_congestion.py` puts a queue of 4 MiB/s between two sites. The layout of 32 sites was not run again, and a bottleneck that drops packets without queueing them is not tested.
