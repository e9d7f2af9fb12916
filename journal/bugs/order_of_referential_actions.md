# Two keys' actions on one table ran in another order than in PostgreSQL

**Found by** [the write generator](../write_generator.md), with seeds 5010, 5022 and 5025. A `DELETE` failed in only one of the databases. No committed row violated a constraint.

| How it showed | Cause | Fix |
|---|---|---|
| The default's own parent could be deleted, if a later `CASCADE` removed the child | The check of `SET DEFAULT` followed all actions | A removed key that equals the default is also checked before its action |
| 23505 or 23P01 between children that `CASCADE` would delete | Each key's action ran for all deleted rows. PostgreSQL runs all actions for each row | That order, for a table where `SET DEFAULT` may change a unique or exclusion key beside a second action |
| A `NULL` key in the first deleted row reversed the order of two actions | They ran in the order in which rows first needed them | They run in the order of the table's keys |

Checking just after the action, as PostgreSQL does, was rejected. With all rows in one action, it refuses a child that passes through a deleted default, which PostgreSQL accepts in every order.
Running every table's actions row by row was rejected too: it costs a round for each deleted row.

**Still different.** Seeds 5010 (notifications) and 5025 (exclusion constraints) delete several parents whose physical order decides PostgreSQL's own result. After `CLUSTER` in 12 random orders,
each statement gave 23P01 in 8 and succeeded in 4. The generator still draws such statements. None of 100 further schemas with both actions had a difference.

**Tests.** `tests/cluster/integrity/test_action_order.py`, with PostgreSQL as the control.
