# `remove-site --move-to` left rows without their parents

**Found by** an independent tester (a model), without faults. The removal succeeded, and the foreign key stayed valid.

**Cause.** `RowMover` drops each key between two site columns from its catalog, and moves the connected rows together. That assumes that only the site column changes.
A cascade of another key, or a generated column, can change the key's other columns, which were then neither cascaded nor checked. It also forced `ON UPDATE CASCADE` on generated columns, where that has no effect.

**Fix.** `DerivedChanges` computes the columns that a move can change indirectly. If one is in such a key or in the primary key of its tables, every key of that group of tables stays enforced, and cascades.
A key with an affected generated column gets `NO ACTION`. So a move that cannot keep a key fails with 23503, and is reversed. Tables move after all their ancestors, which the cascades need.

**What remains.** In such a group, a row with two moving parents gets 23503, because each statement moves one of them. Deferring the checks to the commit would lift that.

**Test.** `test_moved_foreign_keys.py`. Of 200 random schemas like those of its generator, 21 had orphans before, and none afterwards. None that moved correctly before was refused.
