# COR-7: a step of the wall clock gave an advisory lock two holders

**Found by** an independent tester (a model).

**How it showed.** After `remove-site --force`, a step of 70 s let the successor grant a lock that another session still held. Both committed.

**Cause.** The job measured its wait of 60 s with the wall clock.

**Fix.** It uses the clock of all other leases. The other durations that jobs measure with the wall clock affect only their pace. A staged load no longer sleeps for the length of a step back.

**Test.** `test_wall_clock_does_not_end_the_leases_of_a_lost_site` in `test_stepped_clocks.py`.
