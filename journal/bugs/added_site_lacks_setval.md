# A restore lost a `setval()` from before the other sites were added

An independent tester (a model) suspected this from the code, and a test confirmed it. `setval()` writes at every site, so that a recovery can repeat it. An added site got no such row for a sequence that keeps one counter,
such as one with `CYCLE`. After a restore of the counter's site, the sequence continued below that value.

A new site now copies the counters' rows with the replicated tables. Cost: one more step of `add-site`. The test is `test_added_site_keeps_an_earlier_setval`.
