# BUG-54: permitted statements got 42501

**Found by.** An independent tester (a model).

**Symptom.** An identity column under a BEFORE trigger needed USAGE, as did the schema of a view's function. Another
user's table or view blocked an owner's ALTER TYPE, RENAME or DROP CASCADE. `pg_sequences` failed.

**Cause.** Generated and stored text was checked as if the user had written it, and DDL needed the owner of every
catalog row that it wrote.

**Fix.** Only the look-up of a name needs its schema, and `search_path` skips unusable schemas. `SequenceCheck` tells a
sequence function what is already checked. DROP, RENAME and ALTER TYPE check the owners of the objects that they name.

**Cost.** None.

**Tests.** tests/cluster/access/test_privilege_checks.py and test_privilege_matrix.py.
