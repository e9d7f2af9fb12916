# A statement kept the privileges of a former owner

**Found by** an independent tester (a model). It paused a follower during a change, sent a statement to it, resumed it, and compared the result with that of a later execution, for 56 pairs of a change and a statement.

**Symptom.** After an acknowledged `ALTER VIEW ... OWNER TO`, `ALTER FUNCTION ... OWNER TO` or `REASSIGN OWNED`, that statement still read, and committed writes, as the former owner. Release 0.3.1 gave 42501.

**Cause.** The binder puts the owner's name into each required privilege. [Validation](../transaction_catalog.md) asked whether *that* role still had the privilege, and it did. An owner is in the object's access row, not in its definition, so neither the names nor the sites' checks differed.

**Fix.** A plan lists the views and routines whose owners it was bound with, and `has_same_privileges()` compares those owners. The required privileges cannot serve as that list, because a trigger's function needs none.
Comparing every owner in the catalog would let one in-doubt `OWNER TO` fail all statements.

**A second gap, also in 0.3.1.** A `SELECT` that calls only session functions records no reads, so that a health check needs no site. But `version(1)` may be a user's overload, whose `REVOKE` it then missed.
Such a plan now keeps its names if it needs a privilege, or if it fails after a look-up.

**Still open, also in 0.3.1.** The reads in `test_unrecorded_catalog_reads.py` are current when their statement runs, but do not stay in the read set.
