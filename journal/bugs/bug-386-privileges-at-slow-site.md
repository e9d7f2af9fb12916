# BUG-386: a site with slow disks missed an acknowledged privilege change

**Found by** an independent tester (a model). Release 0.3.0 misses the `REVOKE`. The fix of [BUG-306](bug-306-write-behind-prepared-change.md) added the `GRANT` case.

**How it showed.** Syncs took 1.3 s at one site. After an acknowledged `REVOKE`, a user there still read the table. After a `GRANT` it got 42501.

**Cause.** The catalog check stopped waiting for a prepared change after 1 s, and marked the names that it affects. A change of privileges affects no name.

**Fix.** The check waits on for a change of a role, or of an existing object's privileges. It ends when the site has the decision, or when the change is in doubt because its site is unreachable.

**Cost.** While such a change is prepared and its decision is late, the site's statements wait, and get 40001 after 4 s.

**Test.** `PrivilegeChangeAppliesAtASiteWithSlowDisks` in `tests/unit/simulation/prepared_schema_change_test.cc`.
