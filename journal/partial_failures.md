# Partial failures

`docs/partial_failures.md` has the rules, and `docs/guarantees.md` the measured times.

## Choices

| Choice | Alternative | Reason |
|---|---|---|
| Move a leader whose link to one other leader is cut | Relay through a follower | One mechanism covers every fault of a leader. A move took 1.6 s. |
| Measure loss by TCP's retransmission counters | Latency of probes | A leader's links carry the load, so their latency is worse even when they are healthy. |
| Measure syncs on the log's writer thread | Time from append to acknowledgement | A busy replica thread would look like a slow disk. |
| Judge the outbound link by echoed send times | A heartbeat's list of heard sites | In a one-way partition on separate machines, TCP kept delivering old messages, and detection took 2.6 to 3.6 s. With echoes it took 2.1 s. |
| Timeouts 4 times as long while followers' links lose packets | Fixed timeouts | 10% loss within a site caused one election and one false isolation in 18 s. Afterwards it caused neither in 20 s. |

## The second gap after a failover

It had two causes. The new leader had no connections to other sites' leaders, so it needed TCP and TLS handshakes.
Participants then asked about each transaction of the old term, which took another round trip. Followers now keep the
connections open, and the first message lists the earlier commits. The gap was 0.3 to 0.4 s on 8 sites with 0.2.0, and is 0.05 to
0.10 s on 4 sites; the two were not measured on the same cluster.

## Late messages

A leader judged its links by echoes, and followers by the arrival of heartbeats. When a whole site's messages were
late, followers seemed better connected, and leadership moved for nothing. A move now also needs the leader to fail the
followers' test. So a leader whose own links are only slow, without loss, stays. This rule came after the runs on separate machines.

## Open problems

- Clients stay on a node that loses packets. The cluster kept 81 to 94% of its rate after the move.
- In the simulation, with syncs of 1 s, three of four seeds stayed at 80 to 90% for at least 9 s after the move. In the one examined,
  aborts rose from 6 to 27% at all sites while latency fell, which suggests that the tuner shortens its timeouts after the stall.
- A slow processor is not detected.
- In a cluster of two sites, if both leaders lose their links to the other site, neither moves.
