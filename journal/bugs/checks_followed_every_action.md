# K-11: a delete succeeded that `RESTRICT` or `NO ACTION` refuses in PostgreSQL

**Found by** an independent tester (a model): 116 of 3,400 generated writes with several keys from one child succeeded only here. The manual had listed the difference.

**Cause.** A statement ran all levels of actions before any check. PostgreSQL queues one event for each row and key, so a check precedes the actions of later keys, and those of the next level.

| Option | Result |
|---|---|
| Each key's check for all rows, and then the next key's action | Fails where PostgreSQL succeeds, if one row's action removes the child of a later row |
| Row by row | Two round trips for each row |
| **Hold back only the rows whose check is false** | One lookup finds them. The others' actions run, and the lookup repeats. The statement fails only if no order of its rows succeeds |

**Fix.** `ActionPreconditions` does that. `run_level()` checks removed keys before the next level, if an action can change their child.

**Cost.** One more round, if a key with a check precedes one with an action between the same tables. A statement that relied on the old order gets 23503, as in PostgreSQL.

**Left.** Where PostgreSQL's result depends on the physical order of several parents, or on the order of keys from different parents in one level, the statement succeeds here. So does an `UPDATE` of several keys whose cascade
makes an earlier key's check true, because its cascades must keep their order. The committed rows satisfy every constraint.

**Test.** `test_check_order.py`.
