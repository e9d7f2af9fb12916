# USR-5: `import` loaded nothing into a table whose row trigger uses other sites

An independent tester (a model) waited 80 s without a row or a message. Speculation ends after 16 MiB of operations, so each later row of a chunk took a round trip, and the chunk reached its deadline every time.

A table with a trigger now gets chunks of 1,000 rows, and a chunk that fails near the deadline is reported with the remedy. A trigger that does ten times as much still needs `--chunk-rows`.
I rejected halving a failed chunk: concurrent imports of one file recognize only equal chunks, so one that had split a chunk and one that had not would both import its rows.

Cost: ten times as many transactions for such a table. The test is `test_import_with_a_trigger_that_uses_another_site_ends`.
