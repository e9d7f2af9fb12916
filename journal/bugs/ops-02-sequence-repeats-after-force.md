# OPS-2: a sequence repeated values after `remove-site --force`

An independent tester (a model) restored a site, took values there, and removed it by force. The next 1,000 values were the same 1,000.

The removal had its own estimate of the lost counter: the survivors' position plus one skip, which is exactly where the earlier recovery had put it. It now uses the recovery's
`find_unused_position`, which reads the recorded skips, and an added site gets those records. It costs one scan for each sequence and site.
The test is `test_forced_removal_skips_the_values_of_a_restored_site`.
