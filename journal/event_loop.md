# Batching in the event loops

## Problem

The CPU budget is 250 us per booking over all replicas. On the test machine a thread wake-up costs 10
to 40 us and a log sync 50 to 125 us, and a booking causes about ten messages. Handling each message
by itself cannot fit.

## Design

A loop runs in turns and writes at the end of each. Under load it also sleeps between turns, so that
events accumulate without waking it.

Pacing must not slow a client that waits only for its own site. Three triggers were considered, and
only the third was built:

- A high event rate. One closed-loop client with point reads has a high rate too, and would drop from
  thousands of requests a second to under 1,000.
- Several events per paced turn. Eight such clients pass that test, and are then limited by the pace.
- A high rate of events that tolerate delay: messages from other sites at the replica, and requests
  at least 20 ms apart on one connection at a gateway.

## Measurements

`tools/benchmark --clients 300 --set tuner.mode=off`, 8 sites of 3 nodes on an otherwise idle 32-core
EPYC VM, 10 s after 4 s of warm-up, three alternating runs. The Raft interval is fixed here.

| Turn interval, us | Raft interval, us | Commits/s | CPU per booking, us |
|---|---|---|---|
| 0 | 1,000 | 15,437, 15,513, 15,710 | 991, 1,005, 990 |
| 500 | 1,000 | 15,285, 14,983, 14,912 | 963, 934, 922 |
| 1,000 | 1,000 | 14,633, 14,885, 14,827 | 883, 834, 825 |
| 500 | 3,000 | 15,178, 15,463, 15,582 | 762, 729, 676 |
| 1,000 | 3,000 | 14,798, 15,358, 15,335 | 758, 648, 674 |
| 2,000 | 4,000 | 14,710, 14,725, 14,751 | 623, 608, 589 |

The guess that turn pacing would be the large gain was wrong: by itself 500 us saves 6%. The Raft
interval matters more, because each batch costs three syncs and wakes six threads. In a profile, the
socket and epoll calls of the replica and gateway threads were about 12% of all CPU, and most of the
rest was spread over Protocol Buffers, allocation and the transaction layer.

A fixed Raft interval also capped one client's home reads, which wait for a leadership confirmation.
On a loaded machine, one client made 825 to 886 reads a second at 1,000 us, 2,558 to 3,009 at 250 us,
and 1,963 to 4,617 at 0. So the Raft interval now follows the same trigger: 100 us, or 3 ms under
cross-site load. Measured again on a later commit, 9 s after 3 s:

| Turn interval, us | Raft interval, us | Commits/s | CPU per booking, us |
|---|---|---|---|
| 500 | 1,000 (before) | 13,461, 13,164, 13,902 | 969, 971, 950 |
| 0 | 3,000 | 14,079, 14,688, 14,809 | 786, 753, 769 |
| 500 | 100 or 3,000 (chosen) | 14,406, 14,857, 14,787 | 732, 705, 695 |
| 1,000 | 100 or 3,000 | 14,063, 14,681, 14,934 | 723, 672, 631 |

500 us was chosen over 1,000 because throughput is the main figure, and p50 was 1 to 2 ms lower.
These intervals alone do not reach the budget.

## TLS

`net::Stream` drives OpenSSL through memory buffers instead of `asio::ssl::stream`, which issues a
write for each 16 KiB record and does not suit a connection that switches to TLS with bytes already
read. The two were not timed against each other.
