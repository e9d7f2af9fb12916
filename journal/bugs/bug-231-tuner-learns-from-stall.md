# BUG-231: the tuner learned from a disk stall

**Found by** an independent tester (a model), from the suspicion K34. Release 0.3.0 has it too.

**How it showed.** Each sync at one site took 300 ms for 12 s. A trial took the stall as its baseline, and was credited with the recovery. Each of 9 stalls replaced
the table at all sites, and aborts rose from 24% to 57% of attempts.

**Cause.** Only an unreachable site, a pause and a change of leader disturbed a window.

**Fix.** So do syncs that are far slower than usual, on the leader or on a majority, until 5 s after their end. "Usual" is a mean over minutes, so a site with slow disks still learns.

**Tests.** `TunerTest.RecoveryFromADiskStallIsNoGainOfACandidate` and `LearnsOnDisksThatStaySlow`.
