# COR-3: after a machine's suspension, expired leases still counted

**Found by** an independent tester (a model), with a library that subtracts a pause from `CLOCK_MONOTONIC`. No real machine was suspended.

**How it showed.** A region that had been taken over answered a read with an old row. A stale read exceeded `max_staleness`. The former holder of an advisory lock committed after its successor.

**Cause.** Every lease and age came from `net::read_clock()`, which read `CLOCK_MONOTONIC`. That clock stops during a suspension.

**Fix.** That function and the event loop's alarm use `CLOCK_BOOTTIME`. A suspension then looks like a paused process, which the protocol already handles.

**What remains.** A hypervisor can hide a pause from every clock of its guest. Only a round trip between sites for each read would cover that. `docs/limits.md` states the assumption.

**Tests.** The first two of `test_stepped_clocks.py`.
