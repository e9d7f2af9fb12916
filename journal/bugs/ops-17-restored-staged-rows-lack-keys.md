# OPS-17: restored rows of a staged load were missing from a later primary key

An independent tester (a model) took a backup during a staged `COPY`, added a primary key afterwards, and restored one site. A scan had the staged rows, a lookup did not, and duplicates committed.
A backup during an online change of the site column had the same effect.

Publishing gives a table the key spaces of its staging or shadow table, so the backup's unpublished rows became rows of the table. The recovery compared only the definitions of visible tables.
`list_row_definitions` now adds each such internal table whose key space the newest catalog has published, under the id of that table. The ordinary check of stale rows then adds their entries, and saves those that violate a later constraint.
Dropping the rows would have been simpler, but after a change of the site column they are the only copies of rows that came from other sites.

Cost: the recovery reads those rows once. The test is `test_rows_of_a_job_get_later_keys_and_constraints`.
