# A generator of combined writes

**Problem.** BUG-01 to 08 and 39 to 44 each needed several features in one statement, and their tests are examples by the author of the fixes.

**Design.** `tests/cluster/harness/write_generator.py` draws three related tables with their placement, keys, actions and triggers, and 20 transactions
on them. After each, `test_generated_writes.py` compares the tables with PostgreSQL 15, by a scan and through each index. Twice it looks up every
value of the keys, and at the end it empties and refills the tables, which fails on an entry without a row. Each schema has its own seed, client
site and protocol, so a failure repeats alone in a few seconds. CI runs 12 schemas, half of them mirrored, in 27 s.

Statements are independent of row order by construction (see the module's docstring). Running each on two orders in PostgreSQL would allow more
forms, but two agreeing orders prove nothing about a third. The first runs showed these wrong guesses about what is defined:

- The order of RETURNING when an upsert skips rows, and whether 21000 or 23505 comes first.
- An AFTER trigger's view of a table that an action writes. PostgreSQL runs a second level of actions after the triggers.
- A column's new type under a trigger that has run: PostgreSQL's cached plan fails with 42804.

## Runs

| Program | Schemas | With a difference |
|---|---|---|
| 0.3.0 (b6757cc), the seeds of CI | 12 | 8: seeds 2, 3, 4, 6, 1001, 1002, 1003 and 1006 |
| The fixes of BUG-01 to 44, during development | About 1,000 | BUG-152, 153, 154 and 157 |
| Long run after those fixes: 150 each from seeds 10000 and 20000, and mirrored from 21000 and 21200 | 600, with 12,000 transactions, in 6 minutes on four clusters | 0 |
| An upgraded gateway, with one or two sites of 0.3.0 | 180 | 4, all the intended 0A000 of BUG-03 |
| A gateway of 0.3.0, with two upgraded sites | 80 | 67, the same first differences as with 0.3.0 alone |
| With `EXECUTE`, statement triggers and triggers on actions: seeds 1 to 30, mirrored and not | 60 | 0 |
| The same from seed 5000, not mirrored, with the variants for exclusion constraints and notifications | Under 90 | 4: seeds 5010 (twice), 5022 and 5025 |

In those four, a `DELETE` runs `SET DEFAULT` of one key and `CASCADE` of another, and only one database fails. [Two are fixed](bugs/order_of_referential_actions.md), and in two PostgreSQL's own result depends on the order of its rows.

The runs with both releases used `ManualCluster`, and preceded the fixes of BUG-153 and 155 to 157.

## Probes by hand

- The value guard refused nothing, for each column type and its array: defaults, generated columns, upserts, moves, triggers, cascades and type changes.
- Hand-written statements found BUG-150 and 151.
- Of 17 bulk writes timed on both releases, three had gone from a few rounds to one for each row: BUG-155 and 156.
- A VOLATILE function in the query that reads a WITH write sees all of that write's rows. In PostgreSQL it sees those read so far, but its manual
  leaves that order open.
