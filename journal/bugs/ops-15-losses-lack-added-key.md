# OPS-15: the list of losses lacked a primary key that `ALTER TABLE` had added

An independent tester (a model) got a `row_id` and no column for a half-applied `add` and `delete`. `pg_restore` adds every key that way.

`WriteFormatter` used the index that holds the rows. It now uses the feed's key, and takes a `delete` from that index's entry. A delete from before the key existed has only the `row_id`.
It costs nothing. The test is `test_listed_changes_have_a_primary_key_that_was_added_later`.
