# OPS-13: a restored site granted no advisory lock any more

An independent tester (a model) took a backup right after a forced removal, and later restored the lost site's successor from it. The backup had the row that withholds locks for 60 s,
and only the job of that removal erased it.

A leader that finds the row now requires that job. It costs one local read for each new leader. The test is `test_successor_that_is_restored_grants_advisory_locks_again`.
