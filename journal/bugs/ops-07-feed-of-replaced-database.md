# OPS-7: the feed of a database that was dropped and created again omitted transactions

An independent tester (a model) saw the feed reconnect to the new database of that name, and print only cursors.

The feed read the database's OID once, and its cursor lacked it. Now it exits when the catalog at its position lacks that database, and a cursor has the OID. Earlier programs ignore the new field,
so the cursor's version stays. Cost: 3 bytes or 4 in each cursor. The tests are `test_feed_ends_when_its_database_is_replaced` and `test_cursor_of_another_database_is_refused`.
