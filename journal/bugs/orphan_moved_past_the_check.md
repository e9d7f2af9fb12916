# A retirement moved an orphan past the check of foreign keys

An independent tester (a model) suspected this from the code, and a test confirmed it. The check after a recovery goes site by site. A retirement moved an orphan from an unchecked site to a checked one,
so the report had no `orphan_row`, and the key stayed valid.

A retirement that moves rows now waits for that job. Cost: that wait, which canceling the check ends. The test is `test_orphan_of_a_retiring_site_is_reported`.
