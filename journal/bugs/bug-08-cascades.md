# BUG-08: Cascades gave children to the wrong parent, or to none

**Found by** an independent tester (a model).

**How it showed.** `UPDATE wagons SET id = id - 1` merged the children of two parents. A child that one action moved missed a second action.
A child whose column rounded the new key to the old one became an orphan.

**Cause.** Updates cascaded in the order of the sites. Actions shared a round, in which a moved row was at no site. An unchanged child was
never checked.

**Fix.** Within one write, a key's children leave before others arrive. A cycle gets 23505, as it does in PostgreSQL in any order. Separate
writes keep their order in time: sorting all updates together would be wrong for a row that two actions change in turn. An action waits for
the moves of earlier ones on its table. If a child's column can round the key, the old key is checked.

**Cost.** One round for each further action on a table that the same level updates, and up to two for a key that can be rounded. An UPDATE
can no longer exchange cascading keys between sites.

**Tests.** `tests/cluster/integrity/test_stored_rows.py`, `tests/cluster/integrity/test_cascade_after_move.py` and
`tests/cluster/sql/statements/write_completion.sql`.

**Checks of earlier writes.** A cascade deleted a child that an earlier write of its statement had inserted, where PostgreSQL gives 23503, because all
actions preceded all checks. An action now takes the pending checks of earlier writes on its table, and runs them first. That costs up to two
rounds if another action precedes it. `check_before_cascade` in `tests/cluster/sql/test_evaluation_order.py` shows it.
