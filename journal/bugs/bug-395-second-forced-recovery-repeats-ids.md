# BUG-395 (open): a second forced recovery from the same disk repeats the ids of the first

**Found by** an independent tester (a model). 0.3.0 has it too.

**How it showed.** Site 2 was forced from a saved copy, served, and was forced from that copy again. Site 1 refused it, and accepted one more forced start. Of 20 rows, 10 had distinct ids.

**Cause.** `find_unused_position()` depends only on the disk, and no other site records the skip.

**Rejected on paper; no fix was built.** A skip that grows with the forced term fails if ordinary restarts have raised the term, and a random one only makes duplicates rarer. A fix must log the skip at the other sites.

**Test.** `test_second_forced_recovery_from_one_copy_repeats_no_id` in `tests/cluster/recovery/test_refused_site.py`, which was expected to fail in 0.3.1.
It failed in 10 of 10 runs. The mark is not strict, because a first recovery that takes over 6 s is forced twice, which can change its ids.
