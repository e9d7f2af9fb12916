# BUG-236: a terminated session loses the end of its result after a pause of 3 s

**Found by** an independent tester (a model), once on this release and once on 0.3.0.

**How it showed.** A committed write's result of 4.1 MB was cut after its client paused for 6 s. Results of 3.9 MB, and of 4.3 to 8 MB, were whole.

**Cause.** From reading: the connection waits 10 s for output that it holds, but the stream waits only `close_timeout`, 3 s, for what it has already taken.

**Open.** No fix was attempted yet, and there is no test: the size depends on the socket's buffers.
