# PUB-8: an index could not have the name of a foreign key or check of its table

**Found by** an independent tester (a model), in the migrations of a job queue.

**Cause.** One test covered the names of relations and of constraints.

**Fix.** An index needs an unused relation name, and only a key also needs an unused constraint name (42710). Renaming a key's index now tests that too.

**Test.** `test_stored_names_and_defaults.py`.
