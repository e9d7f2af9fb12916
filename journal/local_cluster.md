# The local cluster, the WAN proxy and the build

Figures are single runs on a 32-core virtual machine with a load average of about 35.

## One proxy port

The proxy must know both sites of a connection, to choose its delay and to partition it. The first
version had a port for each source site and target node: 168 ports for 8 x 3, and 992 for 32 x 1. Nodes
now send a clear preamble before TLS, so one port serves all.

A partition holds bytes instead of discarding them. Discarding would corrupt a TLS stream that outlives a
short partition, which a real network never does. A connection that is opened and abandoned during a
partition is dropped, so that redialling nodes do not exhaust descriptors. The partitioned sites are a
bit mask in a mapped file, so `partition` has taken effect when it returns, with no control protocol.

## The proxy's CPU time

56 connections, 200-byte messages, 50 ms each way:

| Batching | 1,000/s: p50, cores | 20,000/s | 100,000/s | CPU per booking, 14,000 bookings/s |
|---|---|---|---|---|
| Always, 250 us | 50.07 ms, 0.21 | 50.21 ms, 1.4 | 50.47 ms, 2.7 | 87 us |
| When busy, 1 ms (chosen) | 50.31 ms, 0.15 | 50.14 ms, 1.1 | 50.20 ms, 2.4 | 67 us |

The guess was a few microseconds a message; it is about 25. 87% of that is in system calls, and a third
is the wake-up of the receiver, so replacing Asio with a hand-written loop could gain a tenth at most.
Only merging messages helps, and the benchmark of the table merges few, because it spreads them evenly
over the connections. A longer interval would cost accuracy.

## Processes

A stored pid can be reused, and a zombie in a container without an init process looks alive. Each
process instead holds a POSIX lock on a file; `F_GETLK` gives the holder's pid, and a pidfd closes the
remaining race. The pidfd also reports the exit, after which the ports are free.

Health checks alone are too early for `up`: a new leader reports the other sites
unreachable for about 300 ms, and a client's first CREATE TABLE would be refused. So it also reads
`interlock_sites` through every site. A 3 x 3 cluster is up in 0.8 s.

## Ports for tests

Each port is reserved by an abstract Unix socket, which the kernel frees with its process. Scanning
upwards failed: two workers that started together collided at every port and both exhausted the range.
Candidates are now tried in random order.

## Static linking

Header-only fmt, the usual way to avoid its shared library, added 3 to 5 s to each of three sampled source
files (4.5 to 7.9 s, 7.3 to 12.3 s, 8.0 to 13.5 s). fmt and spdlog are compiled once instead.

Compiling the CLI11 files with `-O0` to shorten the build was a mistake. The linker chose their
unoptimized copies of `std::string` and `std::vector` members for the whole server, which cost 25% of its
CPU time during a load. It was reverted.
