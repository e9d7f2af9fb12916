# The tuning simulation did not see the server's repeats

**Symptom.** `TuningTest.RetriesUseUpTheCpu` failed: timeouts of 1 ms gave 3,244 commits/s, and 100 ms gave 3,556, with "0.00 aborts a commit" for both.

**Cause.** The simulated clients queued for the CPU and counted the aborts. Since the server repeats a first batch by itself, those attempts were free and invisible.

**Fix.** The node's processor is charged for each round, and the counts are those of `interlock_sites`. The same runs give 894 and 1,390 commits/s.
Admission now sees that processor's queue too, so the tuner can be simulated under overload.
