# A new connection for copies could stay slow for minutes

**How it showed.** One of three builds of 168 mirrors took 170 s longer than the others, with idle processors. On a loaded machine, a few copies of a cluster's first build had 5 MB after 16 s, and later builds had none such.

**Cause.** A connection's first frames leave before the receiver has agreed to pacing, and have no recorded send time. Their acknowledgement was measured against the first paced bytes, which left later.
That gave a minimum round trip below the real one. If it was 30 to 60 ms too low, the window never grew, until the minimum expired after 5 to 10 minutes. If it was lower still, the window shrank to its minimum for 15 s.
[Shared pages](../shared_copy_pages.md) made it likely, because a second page now leaves without the delay of a scan.

The cause is from the code and a unit test. The slow build's logs were not kept, so that it had this cause is an inference.

**Fix.** Unpaced bytes give no sample.

**Test.** `SendWindowTest.UnpacedBytesGiveNoRoundTripTime`.
