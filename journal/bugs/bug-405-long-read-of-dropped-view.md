# BUG-405: a long read used a dropped view or routine after the acknowledged DROP

**Found by** an independent tester (a model). 0.3.0 has it too.

**How it showed.** For up to 1.5 s, a `READ ONLY DEFERRABLE` transaction at another site could still read the view, or call the `SECURITY DEFINER` routine.

**Cause.** Only a change of privileges made every gateway reload its catalog before the acknowledgement.

**Fix.** So does a change that drops a table, view or routine, or renames a view or routine.

**Cost.** Its commit takes one more round trip, and up to 1 s while a node does not answer. Not timed.

**Test.** `test_long_read_at_other_site_cannot_use_dropped_object` in `tests/cluster/access/test_long_read_privileges.py`.
