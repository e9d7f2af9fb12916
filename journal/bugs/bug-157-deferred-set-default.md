# BUG-157: A deferred key postponed the check of SET DEFAULT

**Found by** an independent tester (a model), with `tests/cluster/harness/write_generator.py`.

**How it showed.** Deleting the parent that is its children's default succeeded, and COMMIT failed. PostgreSQL fails the DELETE.

**Cause.** The action's check shared the set of keys of NO ACTION, which can be deferred.

**Fix.** It has a set of its own, which the statement always checks.

**Cost.** Its up to two rounds move from COMMIT to the statement.

**Tests.** `tests/cluster/integrity/test_foreign_key_timing.py`.
