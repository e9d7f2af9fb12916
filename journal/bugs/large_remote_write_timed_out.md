# COR-5: with survival, a large write at another site never committed over a slow link

**Found by** an independent tester (a model).

**How it showed.** An update of 15 MB at another site, over links of 2 MB/s, got 40001 in every attempt: "site 2 did not answer a request".

**Cause.** The coordinator allowed time only for the size of its request. The participant's vote, and its answers to probes, wait until its prepare has reached another region. After 4 s that looked like silence.

**Fix.** A participant announces a prepare above 64 KiB when it proposes it. The coordinator reads that on arrival, even if the message then waits for a log entry, and allows the usual time for that size, at 1 MB/s.

**What remains.** Other transactions that wait behind that entry for over 4 s still get 40001. Their retries succeed.

**Cost.** None for a prepare of up to 64 KiB. If the vote of a larger one is lost together with every answer to a probe, the abort comes later by that allowance.

**Test.** `test_large_write_on_slow_link.py`.
