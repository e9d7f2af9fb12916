# A batch that had committed got 40001

`BEGIN; SELECT 1; INSERT ...; COMMIT` in one batch, while its region was cut off: the commit's round failed with 40003, which went only to the statements of that round.
The result of `SELECT 1` had to be delivered first, and its catalog had to be confirmed for that. The confirmation failed with 40001, and the client got that instead.
An independent tester (a model) saw it for 15 of 20 clients under `standby`, whose takeover commits such transactions. Other modes had a shorter window.

The scheduler now keeps the error of a commit with an unknown outcome, and it replaces any later error of that batch.
The simulation missed it, because none of its writing batches began with a statement that needs no round. The test is `test_batch_that_gets_40001_has_not_committed`.
