# One copy of the change stream for each WAN link

## Problem

Each node subscribed to each source, so a write crossed a link three times: once with its versions, and twice merged for followers on standby.

## Options

| Option | Verdict |
|---|---|
| [Segments](stream_format.md) of unfiltered entries, inside the leaders' messages | Not built. Mirrors alone gain nothing from whole entries, followers on standby would have to track every prepare, and the replica thread would carry the bytes |
| Followers subscribe to their leader | Not built. The leader would need its own log of batches and start points: a second publisher |
| **The source names the followers in its batch to their leader** | Chosen. Every subscription, sequence number and start point stays between the reader and the source, so a relay can only lose, delay or reorder, as the network can |

For followers on standby the leader joins 100 or 500 ms of batches, and merges their transactions with the source's own function. The fields are negotiated in the subscription, so a node of 0.3.1 never gets one.

Two details took thought. When a reader changes its route, a batch on the new one can pass the last on the old one, and subscribing again could then repeat for ever; so such a batch waits.
And a follower whose relay cannot reach it never sees a relayed batch, so it must time out while it only *allows* relaying, not only once it has used it.

## Measurement

3 sites of 3 nodes, `procedure` at 3,000/s, both clusters at the same time on a loaded machine, one run. WAN bytes are all that the proxy received, the transactions' own messages included.

| For each booking | Direct | Relayed |
|---|---|---|
| WAN bytes, with two reading sites | 3,031 | 2,074 |
| Publishers, µs | 21.3 | 17.0 |
| Leaders' mirror threads, µs | 33.8 | 38.9 |
| Followers' mirror threads, µs | 10.6 | 9.4 |
| From a leader's SIGKILL until its successor's mirrors lag by under 200 ms, s | 0.65, 0.65, 0.73 | 0.60, 0.61, 0.68 |

So it saves about 480 bytes for each reading site, at the same CPU time. The failover ran beside about 6,000 row writes a second at each source. Nearly all its time is the election.
The earlier objection, that followers [lose their streams in the failover that needs them](mirrors_on_every_node.md), did not show.

**Cost.** A follower with clients gets its batches one hop later. If its leader stalls, its mirrors lag for about 300 ms and a round trip.
