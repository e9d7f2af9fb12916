# BUG-89: a restore stopped at a clock jump

**Found by.** An independent tester (a model).

**Symptom.** A leader's clock was 1 h ahead for 2 s. `restore --to-time` within the following hour restored the state
before the jump, and printed the requested time.

**Cause.** The search assumed that a site's times rise, and stopped at the first event after the time.

**Fix.** `ClockHistory` reads all of a site's events. A period after the time counts as a wrong clock if the times rise
without it. Otherwise the first crossing holds, and the printed time precedes every omitted commit. Both cases warn.

**Rejected.** Using the last crossing: a clock that was briefly behind would bring in the mistake that the restore is
meant to undo. Making leaders' times monotonic: one jump would freeze them for its length, and existing archives would
stay wrong.

**Cost.** A restore parses the whole archive once. Damage in files that it does not need is still ignored.

**Tests.** tests/cluster/backup/test_restore_clock_jump.py.
