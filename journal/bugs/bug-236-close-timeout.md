# BUG-236: a terminated session loses the end of its result after a pause of 3 s

**Found by** an independent tester (a model), once on this release and once on 0.3.0.

**How it showed.** A committed write's result of 4.1 MB was cut after its client paused for 6 s. Results of 3.9 MB, and of 4.3 to 8 MB, were whole.

**Cause.** From reading: the connection waits 10 s for output that it holds, but the stream waits only `close_timeout`, 3 s, for what it has already taken.

**Fix.** A closing stream waits 10 s for each write, and its 3 s for the other side start after the last one. A client that reads nothing for 10 s still loses the
connection, and so has an unknown outcome: otherwise it could keep a terminated session's memory for ever.

**Test.** `DeliversItsLastBytesAfterAPauseWithinTheWriteTimeout` in `tests/unit/net/stream_test.cc`. In a cluster, the size that shows it depends on the socket's buffers.
