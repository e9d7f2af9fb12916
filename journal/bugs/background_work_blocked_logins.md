# GRD-1: a job or row expiry blocked the leader's logins

**Found by** an independent tester (a model), with an endless function in a partitioned statement or a delete trigger, a list of 200,000 literals, and a costly `ttl_expression`.

**Cause.** Jobs ran on the thread that accepts connections. Their slices ran inline, with no deadline, and a cancel showed only at the next step.

**Fix.** `MaintenanceService` has its own thread and two workers, which plan each chunk, run its slices, and evaluate expiry row by row. A slice checks the transaction's deadline.
`JobRunner` destroys a driver that has not noticed a rollback within two polls, as a failover would, and starts another. A partitioned statement is parsed once.

**Cost.** Up to three more threads. The switch of an online change and the parsing of a statement still run on the jobs' thread, where they can delay other jobs, but no client.

**Test.** `test_background_work_limits.py`.
