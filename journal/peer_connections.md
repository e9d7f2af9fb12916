# Recovering peer connections after a partition

## Problem

Traffic must flow within 1 s of healing. TCP doubles its retransmission timeout, so after a silent
partition of 30 s the next retransmission can be tens of seconds away. SYN retransmission backs off
in the same way.

## Options

- `TCP_USER_TIMEOUT` needs no protocol, but sees nothing behind a proxy, or when the peer's process
  is paused, because a kernel still acknowledges.
- Keep-alive frames on every connection cost wake-ups on idle links.
- Chosen: the receiver reports its byte count every 100 ms, only while it changes. The sender closes
  a connection that has unacknowledged bytes and no report for 1.5 s. It then starts an attempt every
  400 ms, each with 3 s to finish, and keeps the first that completes.

## A failure

Two sites 120 ms apart behind the local proxy, six partitions of 0.7 to 20 s: the first cross-site
commit came 0.13 to 0.22 s after healing, but once after 4.3 s. Reading the code showed a way to lose
a message after healing: any failed attempt dropped all queued messages, including those that were
newer than the attempt and that a younger attempt was about to deliver. Now an attempt holds only the
messages queued before it started.

After that change, 36 partitions of 4.6 to 5.8 s gave 0.13 to 0.39 s.

The proxy holds bytes during a partition and accepts connections itself, so these times leave out
TCP's own handshake and the wait for the next attempt: up to 0.52 s more on a real network.

## Congestion control

BBR is the default between sites, on calculation; the measurement below does not separate it from CUBIC. By the Mathis formula a
loss-based algorithm carries about 0.56 MB/s at 100 ms and 0.1% loss, which is near the traffic of one
pair of sites at peak. BBR also skips slow start after idle. Its risk is the periodic RTT probe, which
shrinks the window for 200 ms. `wan.congestion_control` selects another algorithm.

Socket buffer sizes are not set. Setting one turns off autotuning and is capped by `wmem_max`, which
by default is far below autotuning's 4 MiB.

## On separate machines

`booking` at full size and 300 clients a site, on 24 virtual machines with real delay. Their packets can be
60,000 bytes, so a loss-based window is about 40 times larger in bytes than on an ordinary network.

| Conditions | BBR, commits/s | CUBIC, commits/s |
|---|---|---|
| 2 cores a node, no contention, no loss | 13,168 | 13,311 |
| 4 to 8 cores, 0.1% of every node's packets lost, in the order BBR, CUBIC, CUBIC, BBR | 13,373, 13,383 | 13,600, 13,723 |
| The same without loss | 14,921 | |

CUBIC is 2% ahead under loss here. BBR stays, because the case against CUBIC is at 1,500-byte packets, which
was not run.

Wrong guess: the 180 ms median on 2-core nodes was TCP queueing. `ss` showed no unsent bytes and a quarter of
each window in flight, at 0.15 MB/s a stream. The leaders' CPUs were 85% busy, and more cores gave 135 ms.
