# OPS-22: `examples/replicate.py` kept one of two rows with the same `row_id`

An independent tester (a model) moved a row to another site, and restored its first site from an earlier backup. The table had both rows, and a new copy had one.

A `row_id` is unique only within a site, and the example used it alone as the key. It now adds the site column. An existing copy continues unchanged, and one that starts after a restore has no unique index on that column.
Moving one of the two rows to the other's site still gets 23505, which names the duplicate and loses nothing.

Cost: none. The test is `test_restore_brings_back_a_moved_row`.
