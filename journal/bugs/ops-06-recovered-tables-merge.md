# OPS-6: two tables `recovered_*` merged when a site retired

An independent tester (a model) retired a site into one that had a `recovered_*` table of the same original. Each then showed the rows of both, and a `DELETE` emptied both.

Such tables share the original's key space, and differ only in their site. A moved table kept its key spaces, and so did the table of a site that `--force` removed.
`relocate_table` now draws new ones for every table that changes its site. Doing so only for shared key spaces would have left another case: a restored site's rows of a table that had moved
away, which reappeared when the table came back.

Cost: a change feed prints a `truncate` before the moved table's upserts. The test is `test_recovered_tables_of_two_sites_stay_separate`.
