# BUG-380: a retry that needed an unreachable site aborted the work of the others

**Found by** an independent tester (a model). The fix of [BUG-330](bug-330-retries-beside-slow-writers.md) caused it; no release has it.

**How it showed.** One site was down. A client retried a booking of a row at a healthy site and a row at that one. After a minute, every local transaction of 1.2 s on the first row got 40001.

**Cause.** A retry aborts holders that are 30 s younger, and a retry ages whatever makes it fail.

**Fix.** Aborting holders only helps a retry whose waits exceed its deadline. So the coordinator passes an age above the deadline only to the retry of an attempt that has reached it.
Those attempts are kept by pattern, so a retry on another connection counts too.

**Rejected on paper.** Resetting the age after an error that names a site covers only that reason to fail for ever. Aborting nobody during an outage brings BUG-330 back for its duration.

**Cost.** A retry with a backoff of over 1 s reaches its deadline once more before it aborts a holder.

**Test.** `RetryThatNeedsAnUnreachableSiteAbortsNoHolder` in `tests/unit/simulation/starvation_test.cc`.
