# An action missed a child that an ON DELETE action had changed

**Found by** an independent tester (a model).

**How it showed.** A child had two foreign keys to one parent. `ON DELETE SET DEFAULT` of the first moved it to another site, the second key's action did not find it, and an orphan committed.

**Cause.** The actions of one level share a round. A moved row is at neither site until the gateway has the report of its old site. The fix for two `ON UPDATE` cascades waited for
reports only after an `ON UPDATE` action, although `SET NULL` and `SET DEFAULT` make an `ON DELETE` action an update too.

**The same cause without a move.** If both actions changed the child's own key, the next level got both changes as one write. It took them for changes of two rows, and cascaded them in reverse, which ended in a false 23503.

**Fix.** The rule now looks at the program, not at the event: whatever follows an update of its table with reports waits for them (`run_actions()` in `sql/plan/write_completion.cc`).

**Why the generator missed it.** It chose `SET DEFAULT` only for a table with one foreign key, and its site column had no default. It now has both.

**Tests.** `tests/cluster/integrity/test_cascade_after_move.py`, and the write generator.
