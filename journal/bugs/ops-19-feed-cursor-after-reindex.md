# OPS-19: a feed could not resume after `REINDEX` of an invalid key

An independent tester (a model) stopped a feed, repaired an invalid global key, and resumed. The feed exited, because the table's earlier definition was unknown.

The rebuild runs as steps of a recovery, and those stored no row of the catalog's history. So did the rebuilds after `remove-site --force`, and the job that makes a foreign key `NOT VALID`.
`RecoveryStep` now stores one with each catalog change.

Cost: that row. The test is `test_feed_resumes_after_reindex_of_an_invalid_key`.
