# OPS-21: an identity column of release 0.1.0 or 0.2.0 started again when its site retired

An independent tester (a model) opened those releases' data, retired the site of a table without a site column, and got the ids 1 and 2 again.

Such a sequence has no row, and takes the site of its counter from its table. `ALTER TABLE` stored the sequence before it changed that site, and a retirement did not.
`relocate_table` now does so too, also for a replicated table, and the counter then moves like any other.

Cost: none. The test is `test_identity_continues_at_the_successor`.
